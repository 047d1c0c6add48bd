package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.ForwardedEnvelopes;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.protocol.api.FreshnessProofs;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;

class NonceOrderingTest {
    private ScriptedCluster cluster = new ScriptedCluster(_ -> {});
    private final List<Long> provenHeights = new ArrayList<>();

    /** An idle round takes 500 ms, and a block needs several rounds. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleClusterProvesANewBlockAtTheUsualRoundInterval(boolean changesEpoch) {
        if (changesEpoch) {
            new ScriptedChanges(cluster).changeCommittee(proposal -> proposal);
        }
        cluster.runFor(5000);
        long earlierHeight = cluster.getStatus(0).certifiedHeight();

        requestProof(0);
        cluster.runFor(600);

        assertThat(provenHeights).singleElement().matches(height -> height > earlierHeight);
    }

    @Test
    void continuousNoncesAndEnvelopesDoNotExcludeEachOther() {
        cluster.runFor(5000);

        for (int index = 0; index < 300; index++) {
            requestProof(index);
            cluster.runLoad(index, 1, List.of(0));
        }

        assertThat(provenHeights).hasSizeGreaterThan(200);
        assertThat(cluster.getStatus(0).nextPosition()).isGreaterThan(200);
    }

    @Test
    void continuousNoncesDoNotExcludeAPipelinedPayload() {
        cluster = new ScriptedCluster(script -> script.tuning = CoreTuning.DEFAULTS.withUplink(1));
        cluster.runFor(5000);
        cluster.submitEnvelope(0, cluster.signInstructions(0, "staged"));
        cluster.waitUntil(
                "an empty queue",
                () -> cluster.getProcess(0).getQueueStatistics().queuedCount() == 0);

        requestProofsFor(1000);

        assertThat(cluster.getStatus(0).nextPosition()).isOne();
        assertThat(cluster.getEventCount("pipelined_units")).isOne();
    }

    @Test
    void continuousNoncesDoNotExcludeForwardedEnvelopes() {
        cluster.runFor(5000);
        requestProofsFor(500);
        Bytes frame = cluster.signInstructions(0, "forwarded").getEncoded();
        cluster.simulation.getNetwork().createPort(1).send(0, new ForwardedEnvelopes(List.of(frame)));

        requestProofsFor(1000);

        assertThat(cluster.getStatus(0).nextPosition()).isOne();
    }

    private void requestProofsFor(int millis) {
        for (int index = 0; index < millis / 10; index++) {
            requestProof(index);
            cluster.runFor(10);
        }
    }

    private void requestProof(int nonceIndex) {
        Digest nonce = Digest.compute(Domain.PAYLOAD, ScriptedCluster.encodeText("nonce " + nonceIndex));
        Runnable cancellation = cluster.getProcess(0)
                .requestFreshnessProof(
                        nonce,
                        proof -> provenHeights.add(FreshnessProofs.verifyHashes(proof, nonce)
                                .header()
                                .height()));
        assertThat(cancellation).isNotNull();
    }
}
