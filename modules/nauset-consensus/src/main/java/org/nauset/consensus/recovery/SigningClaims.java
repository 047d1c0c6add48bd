package org.nauset.consensus.recovery;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.RemoteSignature;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** Of one kind of {@link SigningClaim} with the own keys, the highest, and the one that this data directory has made. Only final claims outlast their epoch. */
final class SigningClaims {
    static final String FINAL_RECORD_KEY = SafetyRecordKeys.PERSISTENT_PREFIX + "final-signing-claim";

    private static final long MAX_RANK_INCREMENT = 1L << 40;

    private record UnsignedClaim(RemoteSignature<SigningClaim> signature, Runnable storeHandler) {}

    private final CoreContext context;
    private final RandomGenerator random;
    private final boolean isFinal;
    private final String recordKey;

    private @Nullable SigningClaim highestClaim;
    private @Nullable SigningClaim ownClaim;
    private @Nullable UnsignedClaim unsignedClaim;

    SigningClaims(CoreContext context, boolean isFinal) {
        this.context = context;
        this.isFinal = isFinal;
        recordKey = isFinal ? FINAL_RECORD_KEY : "signing-claim";
        random = context.createRandom(isFinal ? "final signing claims" : "signing claims");
        Bytes encoded = context.ports().store().getSafetyRecords().get(recordKey);
        if (encoded != null) {
            ownClaim = ByteReader.decode(encoded, isFinal ? SigningClaim::readFinal : SigningClaim::read);
            highestClaim = ownClaim;
        }
    }

    void recordClaim(@Nullable SigningClaim claim) {
        if (claim != null && claim.creator() == context.getOwnIndex() && claim.isAbove(highestClaim)) {
            highestClaim = claim;
        }
    }

    @Nullable
    SigningClaim findOwnClaim() {
        return ownClaim;
    }

    /** Returns the claim of another process with the own keys, if it is above this directory's. */
    @Nullable
    SigningClaim findRivalClaim() {
        SigningClaim highest = highestClaim;
        return context.isVoting() && highest != null && highest.isAbove(ownClaim) ? highest : null;
    }

    /**
     * Stores an own claim above every known one, and returns its round, which is at least minRound. It must be durable before
     * it is sent, or a restart would take it for a rival's. A follower signs nothing, so it makes no claim.
     *
     * @param storeHandler runs once the claim is stored: in this call, or with a remote key in {@link #pollSignature}
     */
    long createClaim(long minRound, Runnable storeHandler) {
        if (!context.isVoting()) {
            storeHandler.run();
            return minRound;
        }
        SigningClaim highest = highestClaim;
        int epoch = isFinal ? context.cluster().getEpoch().getNumber() : 0;
        boolean hasRival = highest != null && highest.epoch() == epoch && highest.round() >= minRound;
        long round = highest != null && hasRival ? highest.round() : minRound;
        long rank = (highest != null && hasRival ? highest.rank() : 0) + random.nextLong(1, MAX_RANK_INCREMENT);
        SigningKey key = context.keys().validatorKey();
        Supplier<SigningClaim> signer = () -> SigningClaim.sign(
                SigningClaim.selectContext(context.cluster(), isFinal),
                key,
                isFinal,
                epoch,
                context.getOwnIndex(),
                round,
                rank);
        if (key.isRemote()) {
            unsignedClaim = new UnsignedClaim(new RemoteSignature<>(context, signer), storeHandler);
        } else {
            storeClaim(signer.get());
            storeHandler.run();
        }
        return round;
    }

    void pollSignature() {
        UnsignedClaim unsigned = unsignedClaim;
        SigningClaim claim = unsigned == null ? null : unsigned.signature().pollResult();
        if (unsigned != null && claim != null) {
            unsignedClaim = null;
            storeClaim(claim);
            unsigned.storeHandler().run();
        }
    }

    /** Also takes over the claim of a process that will yield, which is then no rival after a restart either. */
    void storeClaim(SigningClaim claim) {
        ownClaim = claim;
        recordClaim(claim);
        ByteWriter writer = new ByteWriter();
        claim.write(writer);
        context.ports().store().putSafetyRecord(recordKey, writer.toBytes());
    }
}
