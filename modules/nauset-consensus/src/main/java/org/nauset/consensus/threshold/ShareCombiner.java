package org.nauset.consensus.threshold;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.crypto.ThresholdKey;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.encoding.Bytes;

/**
 * Turns shares into threshold signatures. It combines first and verifies the result once. Only when that fails does it
 * verify single shares, and it ignores their signers from then on, so each liar costs one slow attempt.
 */
public final class ShareCombiner {
    private final ThresholdKey key;
    private final SignatureSchemes schemes;
    private final TaskRunner tasks;
    private final BitSet offenders;

    private record Attempt(@Nullable Bytes signature, BitSet invalidSigners) {}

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

    /** The shares for one message. */
    public final class Collector {
        private final byte[] message;
        private final Consumer<Bytes> onSignature;
        private final Map<Integer, Bytes> shares = new LinkedHashMap<>();
        private boolean isCombining;

        private Collector(byte[] message, Consumer<Bytes> onSignature) {
            this.message = message;
            this.onSignature = onSignature;
        }

        /** The share must come from signer's own unit or connection, because a bad one excludes signer. */
        public void addShare(int signer, Bytes share) {
            if (!offenders.get(signer) && shares.putIfAbsent(signer, share) == null) {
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
            int[] signers = shares.keySet().stream()
                    .mapToInt(Integer::intValue)
                    .filter(signer -> !offenders.get(signer))
                    .limit(key.threshold())
                    .toArray();
            if (signers.length < key.threshold()) {
                return;
            }
            byte[][] selectedShares = Arrays.stream(signers)
                    .mapToObj(
                            signer -> Objects.requireNonNull(shares.get(signer)).toByteArray())
                    .toArray(byte[][]::new);
            isCombining = true;
            tasks.runTask(
                    TaskRunner.Priority.CRITICAL, () -> combineShares(signers, selectedShares), this::finishAttempt);
        }

        private Attempt combineShares(int[] signers, byte[][] selectedShares) {
            byte[] signature = schemes.combineShares(signers, selectedShares);
            BitSet invalidSigners = new BitSet();
            if (key.groupKey().verify(message, signature)) {
                return new Attempt(Bytes.wrap(signature), invalidSigners);
            }
            for (int index = 0; index < signers.length; index++) {
                if (!key.shareKeys().get(signers[index]).verify(message, selectedShares[index])) {
                    invalidSigners.set(signers[index]);
                }
            }
            if (invalidSigners.isEmpty()) {
                throw new IllegalStateException(
                        "valid shares do not combine: the genesis share keys and group key differ");
            }
            return new Attempt(null, invalidSigners);
        }

        private void finishAttempt(Attempt attempt) {
            if (attempt.signature() != null) {
                onSignature.accept(attempt.signature());
                return;
            }
            offenders.or(attempt.invalidSigners());
            isCombining = false;
            startAttempt();
        }
    }
}
