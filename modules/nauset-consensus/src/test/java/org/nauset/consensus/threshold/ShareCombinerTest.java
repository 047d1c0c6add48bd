package org.nauset.consensus.threshold;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.ThresholdKey;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.port.TaskRunner.Priority;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.DealtCluster;

class ShareCombinerTest {
    private static final int VALIDATOR_COUNT = 52;
    private static final DealtCluster DEALT = DealtCluster.dealLocalCluster(VALIDATOR_COUNT, 0, new Random(1));
    private static final ClusterContext CLUSTER = new ClusterContext(DEALT.genesis(), new NativeSignatureSchemes());
    private static final int MESSAGE_COUNT = 10;

    private final BitSet offenders = new BitSet();
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private int verificationCount;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void wrongSharesOfConcurrentMessagesCostOneSearchAndChangeNoSignature(boolean isBeacon) {
        ThresholdKey key = isBeacon ? CLUSTER.getBeaconThresholdKey() : CLUSTER.getCheckpointThresholdKey();
        List<Integer> signers = IntStream.range(0, VALIDATOR_COUNT).boxed().toList();
        List<Bytes> expected = combineAll(key, isBeacon, signers.reversed(), Set.of());
        assertThat(expected).hasSize(MESSAGE_COUNT);
        assertThat(verificationCount).isEqualTo(MESSAGE_COUNT);

        verificationCount = 0;
        assertThat(combineAll(key, isBeacon, signers, Set.of(0, 1))).isEqualTo(expected);
        assertThat(offenders.stream()).containsExactly(0, 1);
        assertThat(verificationCount)
                .as("two attempts per message, every group of 6, and the single shares of two groups")
                .isEqualTo(2 * MESSAGE_COUNT + Math.ceilDiv(key.threshold(), 6) + 2 * 6);

        verificationCount = 0;
        combineAll(key, isBeacon, signers, Set.of(0, 1));
        assertThat(verificationCount)
                .as("verifications of another combiner with the same offenders")
                .isEqualTo(MESSAGE_COUNT);
    }

    @Test
    void swappedSharesWithAValidSumAreFound() {
        ThresholdKey key = CLUSTER.getBeaconThresholdKey();
        byte[] message = {1};
        List<Bytes> signatures = new ArrayList<>();
        ShareCombiner.Collector collector = createCombiner(key).createCollector(message, signatures::add);
        // The 18 shares form three groups, so signers 0 and 3 are in the same one.
        for (int signer = 0; signer < VALIDATOR_COUNT; signer++) {
            collector.addShare(signer, signShare(signer == 0 || signer == 3 ? 3 - signer : signer, true, message));
        }
        runTasks();

        assertThat(offenders.stream()).containsExactly(0, 3);
        assertThat(signatures)
                .singleElement()
                .matches(signature -> key.groupKey().verify(message, signature.toByteArray()));
    }

    /** The last dealer of a resharing can choose its colluders' shares. */
    @Test
    void swappedSharesAreFoundBesideAGroupOfValidSharesWhoseSumIsZero() {
        // The shares of signers 0, 2, 4 and 6, which form the first group, are -20, -12, 4 and 28.
        List<SigningKey> keysByCoordinate = IntStream.rangeClosed(0, 9)
                .mapToObj(coordinate -> BlsKeys.createSigningKey(HexFormat.of()
                        .parseHex(String.format(
                                Locale.ROOT,
                                "%064x",
                                BigInteger.valueOf(coordinate)
                                        .pow(2)
                                        .subtract(BigInteger.valueOf(21))
                                        .mod(BlsKeys.GROUP_ORDER)))))
                .toList();
        List<VerifyingKey> publicKeys = keysByCoordinate.stream()
                .map(signingKey -> BlsKeys.decodeVerifyingKey(signingKey.getPublicKey()))
                .toList();
        byte[] message = {1};
        List<Bytes> signatures = new ArrayList<>();
        ShareCombiner.Collector collector = createCombiner(
                        new ThresholdKey(7, publicKeys.getFirst(), publicKeys.subList(1, 10)))
                .createCollector(message, signatures::add);

        for (int signer = 0; signer < 9; signer++) {
            int owner = signer == 1 || signer == 3 ? 4 - signer : signer;
            collector.addShare(
                    signer, Bytes.wrap(keysByCoordinate.get(owner + 1).sign(message)));
        }
        runTasks();

        assertThat(offenders.stream()).containsExactly(1, 3);
        assertThat(signatures)
                .containsExactly(Bytes.wrap(keysByCoordinate.getFirst().sign(message)));
    }

    /** A liar's share is a valid share of another message. */
    private List<Bytes> combineAll(ThresholdKey key, boolean isBeacon, List<Integer> arrivalOrder, Set<Integer> liars) {
        ShareCombiner combiner = createCombiner(key);
        List<Bytes> signatures = new ArrayList<>();
        for (byte index = 0; index < MESSAGE_COUNT; index++) {
            ShareCombiner.Collector collector = combiner.createCollector(new byte[] {index}, signatures::add);
            for (int signer : arrivalOrder) {
                collector.addShare(
                        signer, signShare(signer, isBeacon, new byte[] {liars.contains(signer) ? -1 : index}));
            }
        }
        runTasks();
        return signatures;
    }

    private static Bytes signShare(int signer, boolean isBeacon, byte[] message) {
        DealtCluster.MemberSecrets secrets = DEALT.memberSecrets().get(signer);
        Bytes secretShare = isBeacon ? secrets.beaconShare() : secrets.checkpointShare();
        return Bytes.wrap(BlsKeys.createSigningKey(secretShare.toByteArray()).sign(message));
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private ShareCombiner createCombiner(ThresholdKey key) {
        ThresholdKey countingKey = new ThresholdKey(
                key.threshold(),
                countVerifications(key.groupKey()),
                key.shareKeys().stream().map(this::countVerifications).toList());
        return new ShareCombiner(
                countingKey,
                new CountingSchemes(),
                new TaskRunner() {
                    @Override
                    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
                        tasks.add(() -> onResult.accept(task.get()));
                    }
                },
                offenders);
    }

    private VerifyingKey countVerifications(VerifyingKey key) {
        return new CountingKey(key, () -> verificationCount++);
    }

    private record CountingKey(VerifyingKey key, Runnable counter) implements VerifyingKey {
        @Override
        public boolean verify(byte[] message, byte[] signature) {
            counter.run();
            return key.verify(message, signature);
        }
    }

    private final class CountingSchemes extends NativeSignatureSchemes {
        @Override
        public boolean verifyShareSum(List<VerifyingKey> keys, byte[] message, List<byte[]> shares) {
            verificationCount++;
            return super.verifyShareSum(
                    keys.stream().map(key -> ((CountingKey) key).key()).toList(), message, shares);
        }
    }
}
