package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.UnitPayload;

/** Validator 3 shows a chain of units only to validator 0, and a newer unit to the others. Every quorum then needs that chain. */
class HiddenChainTest {
    private static final int CHAIN_LENGTH = 60;

    /** The peers' pending units hold four of the chain's, and a reply six. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void chainBelowItsCreatorsNewestUnitIsFetchedOldestFirst(int protocolVersion) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.protocolVersion = protocolVersion;
            script.byzantineIndexes = List.of(3);
            script.ignoresAcknowledgements = true;
            script.maxUnitBytes = 256 << 10;
            CoreTuning tuning = CoreTuning.DEFAULTS;
            script.tuning = new CoreTuning(
                    tuning.sharesVerification(),
                    tuning.checkpointShareDelayMillis(),
                    tuning.unitCacheBytes(),
                    /* pendingUnitBytes= */ 4 << 20,
                    tuning.uplinkBytesPerSecond());
        });
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        cluster.waitForHeight(CHAIN_LENGTH + 5);
        long round = cluster.pauseRounds();
        UnitMessage newest = liar.signUnit(round, Bytes.EMPTY);
        List.of(1, 2).forEach(peer -> liar.network.send(peer, newest));
        cluster.runFor(50);
        String[] payloads = Collections.nCopies(240, "x".repeat(1000)).toArray(String[]::new);
        Bytes payload = UnitPayload.encode(List.of(cluster.signInstructions(0, payloads)));
        for (long chainRound = round - CHAIN_LENGTH - 1; chainRound < round - 1; chainRound++) {
            UnitMessage unit = liar.signUnit(chainRound, payload);
            liar.recordUnit(unit);
            liar.network.send(0, unit);
            cluster.runFor(20);
        }
        liar.network.send(0, liar.signUnit(round - 1, Bytes.EMPTY));
        cluster.runFor(50);
        cluster.resumeRounds();

        cluster.runFor(8000);

        assertThat(cluster.getStatus(1).quorumRound()).isGreaterThan(round + 20);
    }
}
