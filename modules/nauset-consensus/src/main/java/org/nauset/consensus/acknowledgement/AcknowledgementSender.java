package org.nauset.consensus.acknowledgement;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.Acknowledgement;

/** Sends the own acknowledgements, and repeats them until their units are in certified blocks or below the floor. */
final class AcknowledgementSender {
    /** How long the acknowledgement of a heavy or a fetched unit waits for other packets. Under a flood, each such interval costs a write per peer. */
    private static final long URGENT_DELAY_MILLIS = 40;

    private static final long DELAY_MILLIS = 150;
    /** The interval doubles with each repetition, so units that are never ordered cost little. */
    private static final long MIN_REPEAT_INTERVAL_MILLIS = 500;

    private static final long MAX_REPEAT_INTERVAL_MILLIS = 2000;

    private static final class SentItem {
        final UnitState state;
        long intervalMillis = MIN_REPEAT_INTERVAL_MILLIS;
        long sentMillis;

        SentItem(UnitState state, long sentMillis) {
            this.state = state;
            this.sentMillis = sentMillis;
        }
    }

    private final CoreContext context;
    private final UnitGraph graph;
    private final int maxUnitBytes;
    /** Both lists are bounded by the admitted units. */
    private final List<SentItem> sentItems = new ArrayList<>();

    private final List<Acknowledgement.Item> unsentItems = new ArrayList<>();

    AcknowledgementSender(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
        maxUnitBytes = context.cluster().getParameters().maxUnitBytes();
    }

    void addUnit(UnitState state) {
        sentItems.add(new SentItem(state, context.getNowMillis()));
        unsentItems.add(state.createItem(maxUnitBytes));
        if (state.awaitsQuorum() || state.isFetched) {
            context.outbox().requestUrgentFlush(URGENT_DELAY_MILLIS);
        } else {
            context.outbox().requestFlush(DELAY_MILLIS);
        }
    }

    /** The peer may have restarted, or lost the messages of its last connection. */
    void repeatItems(int peer) {
        sendItems(
                sentItems.stream()
                        .map(sent -> sent.state.createItem(maxUnitBytes))
                        .toList(),
                message -> context.ports().network().send(peer, message));
    }

    /** Covers the items that a full queue or the recipient has dropped. */
    void repeatItemsIfDue() {
        long nowMillis = context.getNowMillis();
        sentItems.removeIf(sent ->
                sent.state.unit.isCertified() || sent.state.getReference().round() < graph.getFloor());
        for (SentItem sent : sentItems) {
            if (nowMillis >= sent.sentMillis + sent.intervalMillis) {
                sent.sentMillis = nowMillis;
                sent.intervalMillis = Math.min(2 * sent.intervalMillis, MAX_REPEAT_INTERVAL_MILLIS);
                unsentItems.add(sent.state.createItem(maxUnitBytes));
                context.outbox().requestFlush(DELAY_MILLIS);
            }
        }
    }

    void broadcastItems() {
        unsentItems.sort(Comparator.comparingLong(Acknowledgement.Item::round));
        sendItems(unsentItems, context.ports().network()::broadcast);
        unsentItems.clear();
    }

    private static void sendItems(List<Acknowledgement.Item> items, Consumer<Acknowledgement> sender) {
        Lists.partition(items, Acknowledgement.MAX_ITEM_COUNT)
                .forEach(part -> sender.accept(new Acknowledgement(List.copyOf(part))));
    }
}
