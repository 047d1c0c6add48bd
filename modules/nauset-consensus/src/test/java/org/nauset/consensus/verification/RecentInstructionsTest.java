package org.nauset.consensus.verification;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

class RecentInstructionsTest {
    @Test
    void countsEachNumberOfAGatewayOnceHoweverItsEnvelopesAreSplit() {
        RecentInstructions instructions = new RecentInstructions();
        Digest otherId = Digest.computeSha256(Bytes.EMPTY, Bytes.EMPTY);

        assertThat(instructions.countNewInstructions(Digest.ZERO, 60, 200)).isEqualTo(140);
        assertThat(instructions.countNewInstructions(Digest.ZERO, 64, 128)).isZero();
        assertThat(instructions.countNewInstructions(Digest.ZERO, 0, 201)).isEqualTo(61);
        assertThat(instructions.countNewInstructions(otherId, 60, 200)).isEqualTo(140);
    }

    /** Twice as many bit sets as the table holds. */
    @Test
    void evictionHidesNoNewNumber() {
        int sequenceCount = Long.SIZE << 16;

        assertThat(new RecentInstructions().countNewInstructions(Digest.ZERO, 0, sequenceCount))
                .isEqualTo(sequenceCount);
    }
}
