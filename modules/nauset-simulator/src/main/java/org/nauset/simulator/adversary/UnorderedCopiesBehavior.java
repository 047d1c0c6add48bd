package org.nauset.simulator.adversary;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/**
 * Puts validly signed envelopes into units that honest validators admit and link, but that add no entries. It withholds
 * a run of units and then sends them at once, so that one batch orders them. The first units exceed the batch's limit
 * per creator with envelopes of an unknown client, so the block omits the last ones, which hold the copies.
 */
final class UnorderedCopiesBehavior implements ByzantineBehavior {
    /** One more than a block takes from one creator. */
    private static final int FULL_UNIT_COUNT = 9;

    /** A unit that is this late cannot become a head, whose batch would end inside the run. */
    private static final int LATE_ROUND_COUNT = 2;

    private final AdversaryContext context;
    private final NavigableMap<Long, PeerMessage> withheldUnits = new TreeMap<>();
    /** The newest accepted envelopes that fit in one unit. Each run repeats them. */
    private List<Envelope> copies = List.of();

    private long sentRound;
    // These three are of the current run.
    private int contentCount;
    private int fullUnitCount;
    private long lastRound = Long.MAX_VALUE;

    UnorderedCopiesBehavior(AdversaryContext context) {
        this.context = context;
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        copies = context.fillUnit(Stream.concat(envelopes.stream(), copies.stream()));
        Envelope filler = context.createUnsignedEnvelope(context.createRandomDigest(), 0, Integer.MAX_VALUE);
        int contentIndex = contentCount++;
        return contentIndex < FULL_UNIT_COUNT
                ? context.fillUnit(Stream.generate(() -> filler))
                : contentIndex == FULL_UNIT_COUNT ? copies : List.of();
    }

    /** Peers release unconfirmed full units one by one, so several batches would order them. */
    @Override
    public boolean stagesPayloads(boolean isStaging) {
        return true;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        Unit unit = context.findOwnUnit(message);
        if (unit == null || unit.getHeader().round() <= sentRound) {
            sender.sendMessage(peer, message);
        } else if (withheldUnits.putIfAbsent(unit.getHeader().round(), message) == null
                && !UnitPayload.parseEnvelopes(unit.payload(), context.cluster().getCommittee())
                        .isEmpty()
                && ++fullUnitCount == FULL_UNIT_COUNT) {
            lastRound = unit.getHeader().round() + 1;
        }
    }

    @Override
    public long runStep() {
        if (!withheldUnits.isEmpty() && withheldUnits.lastKey() - LATE_ROUND_COUNT >= lastRound) {
            while (withheldUnits.firstKey() <= lastRound) {
                sentRound = withheldUnits.firstKey();
                context.ports()
                        .network()
                        .broadcast(withheldUnits.pollFirstEntry().getValue());
            }
            contentCount = 0;
            fullUnitCount = 0;
            lastRound = Long.MAX_VALUE;
        }
        return Long.MAX_VALUE;
    }
}
