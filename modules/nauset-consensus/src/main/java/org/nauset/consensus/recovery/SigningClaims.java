package org.nauset.consensus.recovery;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** The highest {@link SigningClaim} of each validator in this epoch, and the one that this data directory has made. */
final class SigningClaims {
    private static final String RECORD_KEY = "signing-claim";
    private static final long MAX_RANK_INCREMENT = 1L << 40;

    private final CoreContext context;
    private final RandomGenerator random;
    private final Map<Integer, SigningClaim> highestClaims = new HashMap<>();
    private @Nullable SigningClaim ownClaim;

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
        }
    }

    /** Returns the highest claim of creator, or null if there is none or the connection to peer cannot carry it. */
    @Nullable
    SigningClaim findClaimForPeer(int creator, int peer) {
        return context.ports().network().getPeerVersion(peer).supportsType(PeerMessage.Type.CLAIM_REQUEST)
                ? highestClaims.get(creator)
                : null;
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
     */
    long createClaim(long minRound) {
        if (!context.isVoting()) {
            return minRound;
        }
        SigningClaim highest = highestClaims.get(context.getOwnIndex());
        boolean hasRival = highest != null && highest.round() >= minRound;
        SigningClaim claim = SigningClaim.sign(
                context.cluster().getEpochSigningContext(),
                context.keys().validatorKey(),
                context.getOwnIndex(),
                highest != null && hasRival ? highest.round() : minRound,
                (highest != null && hasRival ? highest.rank() : 0) + random.nextLong(1, MAX_RANK_INCREMENT));
        ownClaim = claim;
        recordClaim(claim);
        ByteWriter writer = new ByteWriter();
        claim.write(writer);
        context.ports().store().putSafetyRecord(RECORD_KEY, writer.toBytes());
        return claim.round();
    }
}
