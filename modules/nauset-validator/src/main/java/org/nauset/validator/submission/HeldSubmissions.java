package org.nauset.validator.submission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nauset.consensus.port.UnitAncestry;

/**
 * The submissions that own units omit because another validator has included them. Each is held at most once, so a false
 * copy delays it by at most one block's latency. Not thread-safe.
 */
final class HeldSubmissions {
    private record Hold(Submission submission, UnitAncestry.Copy copy) {}

    private final List<Hold> holds = new ArrayList<>();
    private final List<Submission> finalSubmissions = new ArrayList<>();

    boolean isEmpty() {
        return holds.isEmpty();
    }

    /** Returns false if the next unit must include submission. */
    boolean tryHold(Submission submission, UnitAncestry ancestry) {
        if (ancestry.isFinal(submission.envelope)) {
            return finalSubmissions.add(submission);
        }
        // A block skips a validly signed copy that is out of order, and would then skip every successor in this unit.
        boolean mustInclude = submission.wasHeld || submission.envelope.isOrdered();
        UnitAncestry.Copy copy = mustInclude ? null : ancestry.findCopy(submission.envelope);
        if (copy == null) {
            return false;
        }
        submission.wasHeld = true;
        return holds.add(new Hold(submission, copy));
    }

    /** Passes each submission whose copy has failed to requeue. */
    void endHolds(UnitAncestry ancestry, Consumer<Submission> requeue) {
        holds.removeIf(hold -> {
            if (hold.copy().isPending()) {
                return false;
            }
            if (!tryHold(hold.submission(), ancestry)) {
                requeue.accept(hold.submission());
            }
            return true;
        });
    }

    /** Removes the submissions that a copy has made final. */
    List<Submission> takeFinalSubmissions() {
        List<Submission> submissions = List.copyOf(finalSubmissions);
        finalSubmissions.clear();
        return submissions;
    }
}
