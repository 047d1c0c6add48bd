package org.nauset.consensus.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** Seven validators, so f = 2. Validator 0 creates the units. */
class AttestationTableTest {
    private final AttestationTable table = new AttestationTable(
            DealtCluster.dealLocalCluster(7, 1, new Random(1)).genesis().createCommittee());
    private final UnitReference unit = new UnitReference(0, 5, Digest.ZERO);

    @Test
    void countsTheCreatorAndEachAttesterOnce() {
        for (int validatorIndex : new int[] {0, 0, 1, 1}) {
            table.addAttestation(validatorIndex, unit);
        }
        assertThat(table.isAttested(unit)).isFalse();

        table.addAttestation(2, unit);
        assertThat(table.isAttested(unit)).isTrue();
    }

    @Test
    void attestationsDoNotApplyToAForkOrAnotherRound() {
        UnitReference fork = new UnitReference(0, 5, UnitPayload.computeDigest(Bytes.EMPTY));
        table.addAttestation(1, fork);
        table.addAttestation(2, unit);
        table.addAttestation(3, unit);

        assertThat(table.isAttested(unit)).isTrue();
        assertThat(table.isAttested(fork)).isFalse();
        assertThat(table.isAttested(new UnitReference(0, 6, Digest.ZERO))).isFalse();
    }
}
