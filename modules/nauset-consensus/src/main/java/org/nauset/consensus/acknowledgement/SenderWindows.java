package org.nauset.consensus.acknowledgement;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.consensus.staging.ReadPauses;

/**
 * Bounds the payloads that a peer can put in this validator's log and memory without getting them ordered. Each peer has one
 * window for its own units, and one for those that it relays, so liars cannot fill the window of an honest peer's own units. The
 * {@link ParentPolicy} gives each unit its size.
 */
public final class SenderWindows {
    private static final int WINDOW_SIZE = 8;
    /** Lower, so that a peer to which acknowledgements travel longer does not drop an own unit. */
    private static final int OWN_WINDOW_SIZE = 6;
    /** A unit that is still unordered this many heights after its admission is probably not linked, whatever its acknowledgements. */
    private static final int MAX_ORDERING_HEIGHTS = 16;
    /** A full window still admits one unit at this interval, so it can delay rounds but never stop them. */
    private static final long FULL_WINDOW_INTERVAL_MILLIS = 2000;

    private record Charge(UnitState state, double size, double releasedSize, long admittedHeight) {}

    private static final class Window {
        final List<Charge> charges = new ArrayList<>();
        long chargedMillis = Long.MIN_VALUE;
        /** The size of the units that were dropped since the window last had space. */
        double droppedSize;

        long pauseEndMillis = Long.MIN_VALUE;
    }

    private final CoreContext context;
    private final OrderingHistory history;
    private final ReadPauses readPauses;
    private final List<Window> windows;

    SenderWindows(CoreContext context, UnitGraph graph, OrderingHistory history) {
        this.context = context;
        this.history = history;
        readPauses = new ReadPauses(context, graph);
        windows = Stream.generate(Window::new)
                .limit(2L * context.getValidatorCount())
                .toList();
    }

    /** True if the next own unit must take no envelope. */
    public boolean isOwnWindowFull() {
        return isFull(getWindow(context.getOwnIndex(), context.getOwnIndex()), OWN_WINDOW_SIZE);
    }

    boolean hasFullWindow(int sender) {
        return isFull(windows.get(2 * sender), WINDOW_SIZE) || isFull(windows.get(2 * sender + 1), WINDOW_SIZE);
    }

    /** Returns false if a unit that is not small must be dropped. Its size then counts towards a pause of reading. */
    boolean offerUnit(int sender, int creator, double size) {
        Window window = getWindow(sender, creator);
        if (!isFull(window, WINDOW_SIZE)) {
            return true;
        }
        window.droppedSize += size;
        // An honest creator stops at its own window. One that sends a second window would fill the downlink.
        long nowMillis = context.getNowMillis();
        if (sender == creator && window.droppedSize > WINDOW_SIZE && nowMillis >= window.pauseEndMillis) {
            window.pauseEndMillis = nowMillis + ReadPauses.PAUSE_MILLIS;
            readPauses.pauseUnlessNeeded(sender);
        }
        return false;
    }

    /** @param releasedSize replaces size once the unit is not deferred */
    void chargeUnit(UnitState state, double size, double releasedSize) {
        if (!history.isOrdered(state.getReference())) {
            Window window = getWindow(
                    state.unit.getArrival().sourcePeer(), state.getReference().creator());
            window.charges.add(new Charge(state, size, releasedSize, history.getHeight()));
            window.chargedMillis = context.getNowMillis();
        }
    }

    /** A charge outlasts its unit's removal from the DAG, or a sender could use a new round just above the floor at every height. */
    void releaseCharges() {
        long expiredHeight =
                history.getHeight() - context.cluster().getParameters().gcDepth();
        for (Window window : windows) {
            window.charges.removeIf(charge -> charge.admittedHeight() < expiredHeight
                    || history.isOrdered(charge.state().getReference()));
        }
    }

    private boolean isFull(Window window, int windowSize) {
        double usedSize = 0;
        for (Charge charge : window.charges) {
            if (charge.state().isDeferred || charge.state().isExpired) {
                usedSize += charge.size();
            } else if (charge.state().awaitsQuorum()
                    || history.getHeight() > charge.admittedHeight() + MAX_ORDERING_HEIGHTS) {
                usedSize += charge.releasedSize();
            }
        }
        if (usedSize < windowSize) {
            window.droppedSize = 0;
        }
        return usedSize >= windowSize
                && !context.ports().parentOverride().ignoresAcknowledgements()
                && context.getNowMillis() < window.chargedMillis + FULL_WINDOW_INTERVAL_MILLIS;
    }

    private Window getWindow(int sender, int creator) {
        return windows.get(2 * sender + (sender == creator ? 0 : 1));
    }
}
