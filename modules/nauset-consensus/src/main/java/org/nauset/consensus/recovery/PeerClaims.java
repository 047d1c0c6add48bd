package org.nauset.consensus.recovery;

import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** Each peer's highest claim in this epoch, and its highest final claim of any. They are durable before a request with a claim is answered. */
final class PeerClaims {
    private static final String RECORD_PREFIX = "peer-claims/";
    private static final String FINAL_RECORD_PREFIX = SafetyRecordKeys.PERSISTENT_PREFIX + "peer-final-claims/";
    /** Bounds the writes that a faulty peer can cause. An honest one repeats its request. */
    private static final long MIN_WRITE_INTERVAL_MILLIS = 500;

    private static final class Peer {
        @Nullable
        SigningClaim claim;

        @Nullable
        SigningClaim finalClaim;

        boolean hasUnsyncedClaim;
        long nextWriteMillis = Long.MIN_VALUE;
        /** When the last unit that an extended pass has permitted no longer needs extra time to arrive. */
        long extensionEndMillis = Long.MIN_VALUE;
        /** The value of extensionEndMillis when the claim arrived. Later replies show that claim. */
        long claimStartMillis = Long.MIN_VALUE;
    }

    private final CoreContext context;
    private final Peer[] peers;

    PeerClaims(CoreContext context) {
        this.context = context;
        peers = Stream.generate(Peer::new).limit(context.getValidatorCount()).toArray(Peer[]::new);
        Map<String, Bytes> records = context.ports().store().getSafetyRecords();
        for (int index = 0; index < peers.length; index++) {
            Bytes encoded = records.get(RECORD_PREFIX + index);
            if (encoded != null) {
                peers[index].claim = ByteReader.decode(encoded, SigningClaim::read);
            }
            Bytes encodedFinal = records.get(FINAL_RECORD_PREFIX + context.getMemberIndex(index));
            if (encodedFinal != null) {
                SigningClaim claim =
                        ByteReader.decode(encodedFinal, SigningClaim::readFinal).withCreator(index);
                // A change may have replaced the member's key.
                peers[index].finalClaim = claim.isValidIn(context.cluster()) ? claim : null;
            }
        }
    }

    /**
     * Returns false if a claim of the request is not yet durable, or must wait for the end of an earlier extension.
     *
     * @param retryHandler runs once a claim that this call has stored is durable
     */
    boolean acceptClaims(int index, RecoveryRequest request, Runnable retryHandler) {
        Peer peer = peers[index];
        if (request.claim() == null && request.finalClaim() == null) {
            return true;
        }
        boolean hasNewClaim = isNewClaim(index, request.claim(), peer.claim);
        // A process that must yield to a higher claim must not displace that one's final claim.
        boolean hasNewFinalClaim = isNewClaim(index, request.finalClaim(), peer.finalClaim)
                && (hasNewClaim || Objects.equals(request.claim(), peer.claim));
        if (!hasNewClaim && !hasNewFinalClaim) {
            return !peer.hasUnsyncedClaim && context.getNowMillis() >= peer.claimStartMillis;
        }
        if (peer.hasUnsyncedClaim || context.getNowMillis() < peer.nextWriteMillis) {
            return false;
        }
        if (hasNewClaim) {
            peer.claim = request.claim();
            peer.claimStartMillis = peer.extensionEndMillis;
            writeRecord(RECORD_PREFIX + index, peer.claim);
        }
        if (hasNewFinalClaim) {
            peer.finalClaim = request.finalClaim();
            writeRecord(FINAL_RECORD_PREFIX + context.getMemberIndex(index), peer.finalClaim);
        }
        syncClaims(index, retryHandler);
        return false;
    }

    /** Delays the peer's next claimant by extensionMillis. */
    void recordExtension(int index, long extensionMillis) {
        peers[index].extensionEndMillis =
                Math.max(peers[index].extensionEndMillis, context.getNowMillis() + extensionMillis);
    }

    @Nullable
    SigningClaim findClaim(int index) {
        return peers[index].claim;
    }

    @Nullable
    SigningClaim findFinalClaim(int index) {
        return peers[index].finalClaim;
    }

    private static boolean isNewClaim(int index, @Nullable SigningClaim claim, @Nullable SigningClaim highest) {
        return claim != null && claim.creator() == index && claim.isAbove(highest);
    }

    private void writeRecord(String key, @Nullable SigningClaim claim) {
        ByteWriter writer = new ByteWriter();
        Objects.requireNonNull(claim).write(writer);
        context.ports().store().putSafetyRecord(key, writer.toBytes());
    }

    private void syncClaims(int index, Runnable syncHandler) {
        Peer peer = peers[index];
        peer.hasUnsyncedClaim = true;
        peer.nextWriteMillis = context.getNowMillis() + MIN_WRITE_INTERVAL_MILLIS;
        context.ports().store().requestSync(() -> {
            peer.hasUnsyncedClaim = false;
            syncHandler.run();
        });
    }
}
