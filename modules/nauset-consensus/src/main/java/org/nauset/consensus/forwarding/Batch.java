package org.nauset.consensus.forwarding;

import java.util.ArrayList;
import java.util.List;

/** The runs that one message takes to one proxy. */
final class Batch {
    final Proxy proxy;
    final long sentMillis;

    /** Those that are not final yet. */
    final List<Run> runs = new ArrayList<>();

    /** As sent. */
    int sizeBytes;

    Batch(Proxy proxy, long sentMillis) {
        this.proxy = proxy;
        this.sentMillis = sentMillis;
    }
}
