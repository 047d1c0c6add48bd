package org.nauset.consensus.fetch;

import java.util.List;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.protocol.encoding.Digest;

/** Returns the cheapest message that gives peer an admitted unit. Call it once per copy. */
@FunctionalInterface
public interface UnitEncoder {
    PeerMessage createUnitMessage(int peer, AdmittedUnit unit, List<Digest> strongParentDigests);
}
