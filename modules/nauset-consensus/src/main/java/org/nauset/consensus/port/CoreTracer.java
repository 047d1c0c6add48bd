package org.nauset.consensus.port;

import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;

/** The events that the lab's trace and the simulator's checks cannot observe at another port. Only the outermost {@link CoreDecorator} can set it. */
public interface CoreTracer {
    CoreTracer NONE = new CoreTracer() {};

    /** The parents of an own unit are chosen. */
    default void recordUnitStart(long round) {}

    /** An own unit is signed and appended to the log. */
    default void recordOwnUnit(Unit unit) {}

    default void recordAdmission(UnitReference unit, int payloadBytes) {}

    default void recordLinkableUnit(UnitReference unit) {}

    /** The staged payloads of creator in memory have grown to this size. */
    default void recordStagedSize(int creator, double fullPayloadCount) {}

    default void recordDecision(long height) {}
}
