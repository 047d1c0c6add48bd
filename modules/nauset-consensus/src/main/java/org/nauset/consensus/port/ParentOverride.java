package org.nauset.consensus.port;

import java.util.List;
import org.nauset.protocol.unit.SignedHeader;

/** Has the last word on a new unit's strong parents. Any choice of a quorum is safe. */
@FunctionalInterface
public interface ParentOverride {
    ParentOverride NONE = (admitted, selected) -> selected;

    /**
     * @param admitted one linkable unit per creator of the previous round
     * @param selected the core's choice among them, or an empty list if it would wait
     * @return a quorum of admitted, or an empty list to be asked again after the next input or timer tick
     */
    List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected);

    /** True only in the lab: the validator treats every unit as light, no window is ever full, and no envelope is held back. */
    default boolean ignoresAcknowledgements() {
        return false;
    }

    /** True only in the lab: from protocol version 5 on, the validator demands staging without a cause. */
    default boolean demandsStaging() {
        return false;
    }

    /** Whether a validator that {@link #ignoresAcknowledgements} stages its payloads. It ignores demands too. */
    default boolean stagesPayloads() {
        return false;
    }
}
