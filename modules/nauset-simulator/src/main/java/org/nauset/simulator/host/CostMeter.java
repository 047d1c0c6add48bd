package org.nauset.simulator.host;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.crypto.FastSignatureSchemes;

/** Measures what an action would cost on the hosts of docs/performance.md. All hosts of one run share it. */
public final class CostMeter {
    static final long ED25519_MICROS = 55;

    private static final long PAIRING_MICROS = 2000;
    private static final long SHARE_SIGNING_MICROS = 300;
    private static final long BATCHED_SIGNATURE_MICROS = 350;
    private static final long COMBINED_SHARE_MICROS = 65;
    /** The consensus thread's time on hosts, divided by its inputs and steps. */
    private static final long FIXED_ACTION_MICROS = 60;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Map<String, Long> counts = new TreeMap<>();
    private final BitSet countedValidators = new BitSet();
    private final Map<Integer, Double> costFactors = new TreeMap<>();
    private final boolean hasFixedCosts;
    private long signatureMicros;

    /** @param hasFixedCosts if true, an action costs its signatures and a constant, in place of its CPU time on this machine */
    public CostMeter(boolean hasFixedCosts) {
        this.hasFixedCosts = hasFixedCosts;
    }

    /** Every job of the validator takes costFactor times as long. */
    public void setCostFactor(int validatorIndex, double costFactor) {
        costFactors.put(validatorIndex, costFactor);
    }

    double getCostFactor(int validatorIndex) {
        return costFactors.getOrDefault(validatorIndex, 1.0);
    }

    /** Returns keys whose operations are charged at the cost of the production schemes. */
    public ClusterKeys decorateKeys(ClusterKeys keys) {
        return new ClusterKeys(
                keys.suite(),
                keys.getGenesis(),
                new ClusterContext(keys.getGenesis(), new MeteredSchemes()),
                keys.validatorKeys().stream()
                        .map(own -> new ValidatorKeys(
                                own.validatorKey(),
                                decorateShareKey(own.beaconShareKey()),
                                decorateShareKey(own.checkpointShareKey())))
                        .toList(),
                keys.memberKeys(),
                keys.gatewayKeys(),
                keys.genesisShares());
    }

    /** Returns the sent messages by type and the microseconds by thread pool, of the counted validators since the previous call. */
    public Map<String, Long> takeCounts() {
        Map<String, Long> taken = new TreeMap<>(counts);
        counts.clear();
        return taken;
    }

    public void enableCounts(int validatorIndex) {
        countedValidators.set(validatorIndex);
    }

    void addCount(int validatorIndex, String name, long count) {
        if (countedValidators.get(validatorIndex)) {
            counts.merge(name, count, Long::sum);
        }
    }

    /** Runs action. Without fixed costs, the result includes its CPU time on this machine, so it differs between runs. */
    long measureMicros(Runnable action) {
        signatureMicros = 0;
        if (hasFixedCosts) {
            action.run();
            return signatureMicros + FIXED_ACTION_MICROS;
        }
        long startNanos = THREADS.getCurrentThreadCpuTime();
        action.run();
        return signatureMicros + (THREADS.getCurrentThreadCpuTime() - startNanos) / 1000;
    }

    private SigningKey decorateShareKey(SigningKey key) {
        return new SigningKey() {
            @Override
            public byte[] sign(byte[] message) {
                signatureMicros += SHARE_SIGNING_MICROS;
                return key.sign(message);
            }

            @Override
            public byte[] getPublicKey() {
                return key.getPublicKey();
            }
        };
    }

    private final class MeteredSchemes extends FastSignatureSchemes {
        @Override
        public VerifyingKey decodeEd25519Key(byte[] publicKey) {
            return decorateKey(super.decodeEd25519Key(publicKey), ED25519_MICROS);
        }

        @Override
        public VerifyingKey decodeBlsKey(byte[] publicKey) {
            return decorateKey(super.decodeBlsKey(publicKey), PAIRING_MICROS);
        }

        @Override
        public byte[] combineShares(int[] signerIndexes, byte[][] shares) {
            signatureMicros += COMBINED_SHARE_MICROS * shares.length;
            return super.combineShares(signerIndexes, shares);
        }

        @Override
        public boolean verifySignatures(VerifyingKey key, List<byte[]> messages, List<byte[]> signatures) {
            return chargeCheck(
                    PAIRING_MICROS + BATCHED_SIGNATURE_MICROS * messages.size(),
                    () -> super.verifySignatures(key, messages, signatures));
        }

        @Override
        public boolean verifyShareSum(List<VerifyingKey> keys, byte[] message, List<byte[]> shares) {
            return chargeCheck(PAIRING_MICROS, () -> super.verifyShareSum(keys, message, shares));
        }

        /** Charges costMicros in place of the single verifications that check performs. */
        private boolean chargeCheck(long costMicros, BooleanSupplier check) {
            long totalMicros = signatureMicros + costMicros;
            boolean isValid = check.getAsBoolean();
            signatureMicros = totalMicros;
            return isValid;
        }

        private VerifyingKey decorateKey(VerifyingKey key, long costMicros) {
            return (message, signature) -> {
                signatureMicros += costMicros;
                return key.verify(message, signature);
            };
        }
    }
}
