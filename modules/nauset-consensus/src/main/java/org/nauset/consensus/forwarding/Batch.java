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

    /** Of the first own unit that followed this batch through the uplink. */
    long round = Long.MAX_VALUE;

    /** When the timeout began. */
    long startHeight = Long.MAX_VALUE;

    long startMillis;

    /** The own lists up to this index were taken no later than this batch. */
    long listIndex;

    /** False if the own unit got nothing of the list that this batch is from. */
    boolean hasOwnList;

    Batch(Proxy proxy, long sentMillis) {
        this.proxy = proxy;
        this.sentMillis = sentMillis;
    }
}
