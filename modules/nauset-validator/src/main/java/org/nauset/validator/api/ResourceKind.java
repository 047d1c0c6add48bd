package org.nauset.validator.api;

import java.util.Locale;

/** The resources of one validator that all clients share. */
public enum ResourceKind {
    /** Connections that have not authenticated yet. */
    HANDSHAKES,
    /** An authenticated connection counts once for each of its callers. */
    CONNECTIONS,
    /** Submit and WatchReceipts calls. */
    STREAMS,
    ENTRY_STREAMS,
    /** Synchronize calls. An observer has one at every validator, so they must not displace readers. */
    OBSERVER_STREAMS,
    /** Unary calls in progress. */
    QUERIES,
    /** Incomplete requests and unsent responses. */
    BUFFERED_BYTES;

    /** The name in errors, logs and metrics. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
