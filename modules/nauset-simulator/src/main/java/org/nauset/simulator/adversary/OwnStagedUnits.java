package org.nauset.simulator.adversary;

import com.google.common.collect.EvictingQueue;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.staging.StagingLimits;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** Restores the payloads of a liar's newest units, so that a lie about units need not know whether they were staged. */
public final class OwnStagedUnits {
    private static final int RETAINED_UNIT_COUNT = 4;

    private final int ownIndex;
    private final NavigableMap<Long, Bytes> payloadsByRound = new TreeMap<>();
    private final Queue<Unit> newestUnits = EvictingQueue.create(RETAINED_UNIT_COUNT);

    public OwnStagedUnits(int ownIndex) {
        this.ownIndex = ownIndex;
    }

    /** Call with each outgoing message. Returns the {@link UnitMessage} that it replaces, or else message. */
    public PeerMessage expandMessage(PeerMessage message) {
        if (message instanceof StagedPayload staged && staged.creator() == ownIndex) {
            payloadsByRound.put(staged.round(), staged.payload());
            payloadsByRound
                    .headMap(payloadsByRound.lastKey() - StagingLimits.MAX_AGE_ROUNDS)
                    .clear();
        }
        if (!(message instanceof StagedUnit staged) || staged.key().creator() != ownIndex) {
            return message;
        }
        Unit unit = newestUnits.stream()
                .filter(known -> known.getReference().equals(staged.header().getReference()))
                .findFirst()
                .orElseGet(() -> joinUnit(staged));
        return unit == null ? message : new UnitMessage(staged.strongParentDigests(), unit);
    }

    private @Nullable Unit joinUnit(StagedUnit staged) {
        Bytes stagedPayload = payloadsByRound.remove(staged.key().round());
        if (stagedPayload == null) {
            return null;
        }
        Unit unit = new Unit(staged.header(), UnitPayload.replaceClockLead(stagedPayload, staged.clockLeadMillis()));
        newestUnits.add(unit);
        return unit;
    }
}
