package org.nauset.simulator.network;

import org.nauset.protocol.encoding.MalformedException;
import org.nauset.simulator.engine.EventScheduler;

/** One direction of a validator's access link. Its lanes share it by reserving one chunk at a time. */
final class BandwidthLimit {
    private long bytesPerSecond = SimulatedNetwork.UNLIMITED_RATE;
    private long idleMicros;

    void setRate(long bytesPerSecond) {
        this.bytesPerSecond = MalformedException.checkRange("bytesPerSecond", bytesPerSecond, 1, Long.MAX_VALUE);
    }

    boolean isLimited() {
        return bytesPerSecond != SimulatedNetwork.UNLIMITED_RATE;
    }

    /** Returns when byteCount bytes have passed, after those of all earlier reservations. */
    long reserveBytes(long byteCount, long nowMicros) {
        idleMicros = Math.max(idleMicros, nowMicros) + byteCount * EventScheduler.MICROS_PER_SECOND / bytesPerSecond;
        return idleMicros;
    }
}
