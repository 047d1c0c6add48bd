package org.nauset.client.internal.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the choice of a link depends on. An instruction that waits for admission has an empty one. */
class SendHistory {
    /** The copies that a validator may still include, oldest first. */
    final List<EnvelopeCopy> copies = new ArrayList<>(1);

    /** See {@link WaitingInstructions}. */
    final boolean isOverdue;

    /** When it was first sent, and until then since when it waits. */
    long startMillis;

    boolean wasSent;

    SendHistory(long startMillis, boolean isOverdue) {
        this.startMillis = startMillis;
        this.isOverdue = isOverdue;
    }

    final boolean isInFlight() {
        return copies.stream().anyMatch(copy -> copy.state == EnvelopeCopy.State.IN_FLIGHT && !copy.isHedge);
    }

    final @Nullable EnvelopeCopy findCopy(Link link) {
        for (EnvelopeCopy copy : copies) {
            if (copy.link.equals(link)) {
                return copy;
            }
        }
        return null;
    }
}
