package org.nauset.simulator;

import java.util.List;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.crypto.SignatureSuite;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;

/** What one seed draws for the whole cluster. Each probability applies to every validator by itself. */
record RunConfiguration(
        SignatureSuite suite,
        int firstProtocolVersion,
        int validatorCount,
        int changeCount,
        int spareCount,
        int gatewayCount,
        ProtocolParameters parameters,
        long roundIntervalMillis,
        long faultPeriodMicros,
        int envelopesPerSecond,
        long laneCapacityBytes,
        double retentionProbability,
        double archiveProbability,
        double bucketProbability,
        boolean hasAdversarialParents) {

    /** A run with the production cryptography costs as much as dozens of others. */
    private static final int NATIVE_SEED_INTERVAL = 256;

    /** Seeds 4, 12, 20, ... have object stores, and run longer. */
    private static final int BUCKET_SEED_INTERVAL = 8;

    /** Holds a control record, also after the spare validators have joined. */
    private static final int RECORD_BYTES_PER_VALIDATOR = 640;

    /** @param requestedValidatorCount 0 to draw it */
    static RunConfiguration drawConfiguration(long seed, int requestedValidatorCount, SeededRandom random) {
        boolean isNative = requestedValidatorCount == 0 && seed % NATIVE_SEED_INTERVAL == 0;
        // The cost of a round is quadratic in the cluster size, so small clusters are frequent and run longer.
        int drawnCount = random.drawBoolean(0.15) ? random.nextInt(8, 17) : random.drawOneOf(4, 4, 4, 4, 5, 6, 7, 7, 7);
        int validatorCount = requestedValidatorCount > 0 ? requestedValidatorCount : isNative ? 4 : drawnCount;
        long roundIntervalMillis = random.drawOneOf(10, 25, 50, 50);
        long roundCount = random.drawLogUniform(40, isNative ? 80 : validatorCount <= 7 ? 400 : 160);
        int changeCount = random.drawBoolean(0.4) ? random.drawOneOf(1, 1, 2, 3) : 0;
        ProtocolParameters parameters = drawParameters(validatorCount, changeCount > 0, random);
        return new RunConfiguration(
                isNative ? SignatureSuite.NATIVE : SignatureSuite.FAST,
                changeCount > 0 && random.drawBoolean(0.5) ? selectEarlierVersion(seed) : ProtocolRules.NEWEST_VERSION,
                validatorCount,
                changeCount,
                changeCount > 0 ? random.drawOneOf(0, 1, 3) : 0,
                random.nextInt(2, 7),
                parameters,
                roundIntervalMillis,
                roundCount * (roundIntervalMillis + 20) * EventScheduler.MICROS_PER_MILLI,
                (int) random.drawLogUniform(2, 120),
                // As in production, a lane holds several maximal units.
                4L * parameters.maxUnitBytes() + random.drawOneOf(8 << 10, 128 << 10, 16 << 20),
                random.drawElement(List.of(0.0, 0.0, 0.0, 0.7, 1.0)),
                random.drawElement(List.of(0.0, 0.0, 0.3, 1.0)),
                seed % BUCKET_SEED_INTERVAL == BUCKET_SEED_INTERVAL / 2 ? random.drawElement(List.of(0.4, 1.0)) : 0,
                random.drawBoolean(0.3));
    }

    /** The previous release's version for two seeds of three. */
    private static int selectEarlierVersion(long seed) {
        return seed % 3 == 0 ? ProtocolRules.OLDEST_VOTING_VERSION : ProtocolRules.NEWEST_VERSION - 1;
    }

    private static ProtocolParameters drawParameters(int validatorCount, boolean hasChanges, SeededRandom random) {
        // Two of the largest units exceed a synchronization reply, so their block is downloaded in parts.
        boolean hasLargeUnits = validatorCount == 4 && random.drawBoolean(0.02);
        int maxUnitBytes = hasLargeUnits ? PeerMessage.SYNC_REPLY_BYTES : random.drawOneOf(1024, 4096, 4096, 64 << 10);
        maxUnitBytes = Math.max(maxUnitBytes, hasChanges ? validatorCount * RECORD_BYTES_PER_VALIDATOR : 0);
        int maxEnvelopeBytes = Math.min(ProtocolParameters.ENVELOPE_BYTES_LIMIT, maxUnitBytes - Integer.BYTES);
        return new ProtocolParameters(
                hasLargeUnits || random.drawBoolean(0.3)
                        ? maxEnvelopeBytes
                                - Envelope.OVERHEAD_BYTES
                                - Envelope.computeFramingBytes(WireFormat.NEWEST, Attributes.NONE)
                        : random.drawOneOf(64, 300),
                maxEnvelopeBytes,
                maxUnitBytes,
                random.drawOneOf(2, 8, 512),
                random.drawOneOf(256, 2048),
                random.drawElement(List.of("1", "1", "10", "110", "110", "110110")),
                random.nextBoolean()
                        ? validatorCount
                        : random.nextInt(Genesis.computeFaultBound(validatorCount) + 1, validatorCount),
                random.drawOneOf(2, 3, 4, 6, 10, 10, 20, 20, 100),
                random.drawOneOf(256, 65_536),
                random.drawOneOf(1, 3, 10, 10, 30, 200),
                64,
                64);
    }
}
