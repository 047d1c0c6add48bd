package org.nauset.consensus.threshold;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.crypto.ThresholdKey;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * Turns shares into threshold signatures. It combines first and verifies the result once. Only when that fails does it
 * search for the invalid shares, and it ignores their signers from then on. One search runs at a time, because the
 * messages that fail together have the same offenders. So each liar costs at most one search.
 */
public final class ShareCombiner {
    /** Shares that one pairing checks. With 5 invalid ones among 101, a search takes about 44 pairings. */
    private static final int GROUP_SIZE = 6;

    private final ThresholdKey key;
    private final SignatureSchemes schemes;
    private final TaskRunner tasks;
    private final BitSet offenders;

    /** The first one's shares are being searched. */
    private final Deque<Attempt> failedAttempts = new ArrayDeque<>();

    private record Share(int signer, Bytes value, Bytes hint) {
        byte[] appendHint() {
            return new ByteWriter(value.getLength() + hint.getLength())
                    .writeFixedBytes(value)
                    .writeFixedBytes(hint)
                    .toBytes()
                    .toByteArray();
        }
    }

    private record Attempt(Collector collector, List<Share> shares) {}

    /** @param offenders the signers to ignore. Combiners that share the set share the result of each slow attempt. */
    public ShareCombiner(ThresholdKey key, SignatureSchemes schemes, TaskRunner tasks, BitSet offenders) {
        this.offenders = offenders;
        this.key = key;
        this.schemes = schemes;
        this.tasks = tasks;
    }

    /** @param onSignature runs once, on the consensus thread, with the verified signature */
    public Collector createCollector(byte[] message, Consumer<Bytes> onSignature) {
        return new Collector(message, onSignature);
    }

    private void handleFailedAttempt(Attempt attempt) {
        failedAttempts.add(attempt);
        if (failedAttempts.size() == 1) {
            startSearch();
        }
    }

    private void startSearch() {
        List<Attempt> explainedAttempts = failedAttempts.stream()
                .filter(attempt -> attempt.shares().stream().anyMatch(share -> offenders.get(share.signer())))
                .toList();
        failedAttempts.removeAll(explainedAttempts);
        explainedAttempts.forEach(attempt -> attempt.collector().repeatAttempt());
        Attempt attempt = failedAttempts.peek();
        if (attempt != null) {
            tasks.runTask(
                    TaskRunner.Priority.CRITICAL,
                    () -> findInvalidShares(attempt.collector().message, attempt.shares()),
                    invalidShares -> {
                        invalidShares.forEach(share -> offenders.set(share.signer()));
                        startSearch();
                    });
        }
    }

    /** Runs on a worker. Returns empty if the result is invalid. */
    private Optional<Bytes> combineShares(byte[] message, List<Share> shares) {
        byte[] signature = schemes.combineShares(
                shares.stream().mapToInt(Share::signer).toArray(),
                shares.stream().map(Share::appendHint).toArray(byte[][]::new));
        return key.groupKey().verify(message, signature) ? Optional.of(Bytes.wrap(signature)) : Optional.empty();
    }

    /** Runs on a worker. Returns at least one share. */
    private List<Share> findInvalidShares(byte[] message, List<Share> shares) {
        int groupCount = Math.ceilDiv(shares.size(), GROUP_SIZE);
        // Colluders' errors can cancel in a sum, so shares that arrive together go to different groups.
        List<Share> suspects = IntStream.range(0, groupCount)
                .mapToObj(first -> IntStream.iterate(first, index -> index < shares.size(), index -> index + groupCount)
                        .mapToObj(shares::get)
                        .toList())
                .filter(group -> !schemes.verifyShareSum(
                        group.stream().map(this::getShareKey).toList(),
                        message,
                        group.stream().map(share -> share.value().toByteArray()).toList()))
                .flatMap(List::stream)
                .toList();
        List<Share> invalidShares = selectInvalidShares(message, suspects);
        if (invalidShares.isEmpty()) {
            // The errors have cancelled. Suspects may still exist, because valid shares fail if their sum is zero.
            invalidShares = selectInvalidShares(message, shares);
        }
        if (invalidShares.isEmpty()) {
            throw new IllegalStateException("valid shares do not combine: the share keys and group key differ");
        }
        return invalidShares;
    }

    private List<Share> selectInvalidShares(byte[] message, List<Share> shares) {
        return shares.stream()
                .filter(share ->
                        !getShareKey(share).verify(message, share.value().toByteArray()))
                .toList();
    }

    private VerifyingKey getShareKey(Share share) {
        return key.shareKeys().get(share.signer());
    }

    /** The shares for one message. */
    public final class Collector {
        private final byte[] message;
        private final Consumer<Bytes> onSignature;
        private final Map<Integer, Share> shares = new LinkedHashMap<>();
        private boolean isCombining;

        private Collector(byte[] message, Consumer<Bytes> onSignature) {
            this.message = message;
            this.onSignature = onSignature;
        }

        /** The share must come from signer's own unit or connection, because a bad one excludes signer. */
        public void addShare(int signer, Bytes share) {
            addShare(signer, share, Bytes.EMPTY);
        }

        /** @param hint empty, or what signer claims to be {@link SignatureSchemes#computeShareHint} */
        public void addShare(int signer, Bytes share, Bytes hint) {
            if (!offenders.get(signer) && shares.putIfAbsent(signer, new Share(signer, share, hint)) == null) {
                startAttempt();
            }
        }

        public boolean hasShare(int signer) {
            return shares.containsKey(signer);
        }

        private void startAttempt() {
            if (isCombining || shares.size() < key.threshold()) {
                return;
            }
            List<Share> selectedShares = shares.values().stream()
                    .filter(share -> !offenders.get(share.signer()))
                    .limit(key.threshold())
                    .toList();
            if (selectedShares.size() < key.threshold()) {
                return;
            }
            isCombining = true;
            tasks.runTask(
                    TaskRunner.Priority.CRITICAL,
                    () -> combineShares(message, selectedShares),
                    signature -> signature.ifPresentOrElse(
                            onSignature, () -> handleFailedAttempt(new Attempt(this, selectedShares))));
        }

        private void repeatAttempt() {
            isCombining = false;
            startAttempt();
        }
    }
}
