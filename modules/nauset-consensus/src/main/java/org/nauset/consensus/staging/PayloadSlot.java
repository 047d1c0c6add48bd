package org.nauset.consensus.staging;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.VerifiedPayload;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitReference;

/** What this validator knows about the payload that one creator has staged with one round. */
final class PayloadSlot {
    final int creator;
    final long round;
    final SlotVotes votes;

    /** The creator's first payload, or the selected one. It is dropped when the slot closes. */
    @Nullable
    VerifiedPayload payload;

    /** The part of its creator's window that payload uses. */
    double windowFraction;

    /** The creator has sent a payload, so it gets no vote for another. */
    boolean isReceived;

    /** The creator has sent a header for this slot. */
    boolean hasCreatorsHeader;

    /** The digest of a payload whose signatures this validator has all found valid. */
    @Nullable
    Digest checkedDigest;

    /** A unit with payload that has arrived, and may still be pending. */
    @Nullable
    UnitReference receivedUnit;

    /** The first unit with the selected payload that was admitted before the confirmation. */
    @Nullable
    UnitReference earlyUnit;

    /** The first admitted unit that has used the confirmation. */
    @Nullable
    AdmittedUnit unit;

    /** The validators that have had to fetch the payload. */
    final BitSet fetchers = new BitSet();

    /** The peers to which this validator has sent the payload on request. */
    final BitSet servedPeers = new BitSet();

    boolean isConfirmed;
    boolean isClosed;
    long answeredMillis = Long.MIN_VALUE;

    /** By peer, how often unit was sent without its payload. */
    byte @Nullable [] headerCounts;

    PayloadSlot(Committee committee, int creator, long round) {
        this.creator = creator;
        this.round = round;
        votes = new SlotVotes(committee);
    }

    /** True while the confirmation can serve a unit. One that was ordered without being admitted here has used it too. */
    boolean isUnused() {
        return unit == null && !(isClosed && receivedUnit != null);
    }

    boolean hasPayload(Digest digest) {
        return payload != null && PayloadKey.haveEqualPrefixes(payload.digest(), digest);
    }

    PayloadKey createKey(Digest digest) {
        return new PayloadKey(creator, round, digest);
    }
}
