package org.nauset.consensus.threshold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.ThresholdKey;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.DealtCluster;

class ShareCombinerTest {
    private static final DealtCluster DEALT = DealtCluster.dealLocalCluster(7, 0, new Random(1));
    private static final ClusterContext CLUSTER = new ClusterContext(DEALT.genesis(), new NativeSignatureSchemes());
    private static final int MESSAGE_COUNT = 10;

    private final BitSet offenders = new BitSet();
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private int verificationCount;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void wrongSharesThatArriveFirstCostOneSlowAttemptAndChangeNoSignature(boolean isBeacon) {
        ThresholdKey key = isBeacon ? CLUSTER.getBeaconThresholdKey() : CLUSTER.getCheckpointThresholdKey();
        List<Bytes> expected = combineAll(key, isBeacon, List.of(0, 1, 2, 3, 4, 5, 6), Set.of());
        assertThat(expected).hasSize(MESSAGE_COUNT);
        assertThat(verificationCount).isEqualTo(MESSAGE_COUNT);
        verificationCount = 0;

        assertThat(combineAll(key, isBeacon, List.of(6, 5, 4, 3, 2, 1, 0), Set.of(5, 6)))
                .isEqualTo(expected);

        assertThat(verificationCount).isEqualTo(MESSAGE_COUNT + 1 + key.threshold());

        verificationCount = 0;
        combineAll(key, isBeacon, List.of(6, 5, 4, 3, 2, 1, 0), Set.of(5, 6));
        assertThat(verificationCount)
                .as("verifications of another combiner with the same offenders")
                .isEqualTo(MESSAGE_COUNT);
    }

    /** A liar's share is a valid share of another message. */
    private List<Bytes> combineAll(ThresholdKey key, boolean isBeacon, List<Integer> arrivalOrder, Set<Integer> liars) {
        ThresholdKey countingKey = new ThresholdKey(
                key.threshold(),
                countVerifications(key.groupKey()),
                key.shareKeys().stream().map(this::countVerifications).toList());
        ShareCombiner combiner = new ShareCombiner(
                countingKey,
                CLUSTER.getSchemes(),
                new TaskRunner() {
                    @Override
                    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
                        tasks.add(() -> onResult.accept(task.get()));
                    }
                },
                offenders);
        List<Bytes> signatures = new ArrayList<>();
        for (byte index = 0; index < MESSAGE_COUNT; index++) {
            ShareCombiner.Collector collector = combiner.createCollector(new byte[] {index}, signatures::add);
            for (int signer : arrivalOrder) {
                DealtCluster.MemberSecrets secrets = DEALT.memberSecrets().get(signer);
                SigningKey shareKey = BlsKeys.createSigningKey(
                        (isBeacon ? secrets.beaconShare() : secrets.checkpointShare()).toByteArray());
                collector.addShare(signer, Bytes.wrap(shareKey.sign(new byte[] {liars.contains(signer) ? -1 : index})));
                while (!tasks.isEmpty()) {
                    tasks.remove().run();
                }
            }
        }
        return signatures;
    }

    private VerifyingKey countVerifications(VerifyingKey key) {
        return (message, signature) -> {
            verificationCount++;
            return key.verify(message, signature);
        };
    }
}
