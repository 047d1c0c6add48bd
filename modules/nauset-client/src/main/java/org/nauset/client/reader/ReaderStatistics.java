package org.nauset.client.reader;

/**
 * A reader's state, for monitoring. The counts are totals since it was opened.
 *
 * @param certifiedPosition the position after the last entry that the reader knows to be final
 * @param lagMillis how long the reader has known that the application's next entry is final; 0 if it is current
 * @param bufferedBytes verified entries that the application has not taken; a small one counts as 320 bytes
 * @param sourceIndex the validator that supplied the last block, or -1
 * @param streamCount 1, except during a failover or a catch-up over distant links
 * @param connectionCount the connected validators that have answered
 * @param raceCount how often a late source made the reader open further streams
 * @param failureCount how often a validator was unreachable, refused a call or sent invalid data
 * @param receivedBytes the size of all chunks and status replies, without the framing of HTTP/2 and TLS
 */
public record ReaderStatistics(
        long certifiedPosition,
        long lagMillis,
        long bufferedBytes,
        int sourceIndex,
        int streamCount,
        int connectionCount,
        long raceCount,
        long failureCount,
        long receivedBytes) {}
