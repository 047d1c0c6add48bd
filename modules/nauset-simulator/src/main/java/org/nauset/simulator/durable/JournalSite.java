package org.nauset.simulator.durable;

import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.MemoryDatabase;

/** One copy of a gateway's journal, and the request secret of the instances that use it. */
record JournalSite(MemoryDatabase database, RequestSecret secret) {
    JournalSite createCopy() {
        return new JournalSite(database.createCopy(), secret);
    }
}
