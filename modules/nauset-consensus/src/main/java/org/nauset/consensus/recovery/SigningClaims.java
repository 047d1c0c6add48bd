package org.nauset.consensus.recovery;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.RemoteSignature;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** The highest {@link SigningClaim} of each validator in this epoch, and the one that this data directory has made. */
final class SigningClaims {
    private static final String RECORD_KEY = "signing-claim";
    private static final long MAX_RANK_INCREMENT = 1L << 40;

    private record UnsignedClaim(RemoteSignature<SigningClaim> signature, Runnable storeHandler) {}

    private final CoreContext context;
    private final RandomGenerator random;
    private final Map<Integer, SigningClaim> highestClaims = new HashMap<>();
    /** By validator, when the last unit that an extended pass has permitted no longer needs extra time to arrive. */
    private final Map<Integer, Long> extensionEndMillis = new HashMap<>();
    /** By validator, its extensionEndMillis when its highest claim arrived. Later replies show that claim. */
    private final Map<Integer, Long> claimStartMillis = new HashMap<>();

    private @Nullable SigningClaim ownClaim;
    private @Nullable UnsignedClaim unsignedClaim;

    SigningClaims(CoreContext context) {
        this.context = context;
        random = context.createRandom("signing claims");
        Bytes encoded = context.ports().store().getSafetyRecords().get(RECORD_KEY);
        if (encoded != null) {
            ownClaim = ByteReader.decode(encoded, SigningClaim::read);
            recordClaim(ownClaim);
        }
    }

    void recordClaim(@Nullable SigningClaim claim) {
        if (claim != null && claim.isAbove(highestClaims.get(claim.creator()))) {
            highestClaims.put(claim.creator(), claim);
            claimStartMillis.put(claim.creator(), extensionEndMillis.getOrDefault(claim.creator(), Long.MIN_VALUE));
        }
    }

    /** Records the claim and the extension. Returns false if the reply must wait for the end of an earlier extension. */
    boolean acceptRequest(int peer, RecoveryRequest request) {
        recordClaim(request.claim());
        long nowMillis = context.getNowMillis();
        if (request.claim() != null && nowMillis < claimStartMillis.getOrDefault(peer, Long.MIN_VALUE)) {
            return false;
        }
        // The permitted unit crosses the slow link too, so the extension counts twice.
        extensionEndMillis.merge(peer, nowMillis + 2L * request.extensionMillis(), Math::max);
        return true;
    }

    RecoveryRequest createRequest(long nonce, boolean isClaiming, int extensionMillis) {
        return new RecoveryRequest(
                nonce, isClaiming ? highestClaims.get(context.getOwnIndex()) : null, extensionMillis);
    }

    @Nullable
    SigningClaim findHighestClaim(int creator) {
        return highestClaims.get(creator);
    }

    /** Returns the claim of another process with the own keys, if it is above this directory's. */
    @Nullable
    SigningClaim findRivalClaim() {
        SigningClaim highest = highestClaims.get(context.getOwnIndex());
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
        SigningClaim highest = highestClaims.get(context.getOwnIndex());
        boolean hasRival = highest != null && highest.round() >= minRound;
        long round = highest != null && hasRival ? highest.round() : minRound;
        long rank = (highest != null && hasRival ? highest.rank() : 0) + random.nextLong(1, MAX_RANK_INCREMENT);
        SigningKey key = context.keys().validatorKey();
        Supplier<SigningClaim> signer = () ->
                SigningClaim.sign(context.cluster().getEpochSigningContext(), key, context.getOwnIndex(), round, rank);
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
        context.ports().store().putSafetyRecord(RECORD_KEY, writer.toBytes());
    }
}
