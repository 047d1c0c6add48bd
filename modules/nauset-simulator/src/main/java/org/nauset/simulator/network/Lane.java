package org.nauset.simulator.network;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.nauset.simulator.engine.EventScheduler;

/** One direction of one connection: a bounded FIFO queue of frames, which wait for bandwidth and then for their delay. */
final class Lane {
    private static final int CHUNK_BYTES = 4096;

    private record UnsentFrame(Frame frame, long delayMicros) {}

    private record Transit(Frame frame, long arrivalMicros) {}

    private final EventScheduler scheduler;
    private final long capacityBytes;
    private final BandwidthLimit sendLimit;
    private final BandwidthLimit receiveLimit;
    private final Consumer<Frame> receiver;
    private final ArrayDeque<UnsentFrame> unsentFrames = new ArrayDeque<>();
    private final ArrayDeque<Transit> transits = new ArrayDeque<>();
    private long queuedBytes;
    private long unsentFrameBytes;
    /** The part of unsentFrameBytes that has passed the bandwidth limits. */
    private long transmittedBytes;

    private long receivedBytes;
    private boolean isTransmitting;
    private int stallCount;
    private boolean isDeliveryScheduled;

    Lane(
            EventScheduler scheduler,
            long capacityBytes,
            BandwidthLimit sendLimit,
            BandwidthLimit receiveLimit,
            Consumer<Frame> receiver) {
        this.scheduler = scheduler;
        this.capacityBytes = capacityBytes;
        this.sendLimit = sendLimit;
        this.receiveLimit = receiveLimit;
        this.receiver = receiver;
    }

    long getFreeBytes() {
        return Math.max(0, capacityBytes - queuedBytes);
    }

    /** Returns false if the lane is full. An empty lane takes a frame of any size. */
    boolean offerFrame(Frame frame, long delayMicros) {
        if (queuedBytes > 0 && frame.encoded.getLength() > getFreeBytes()) {
            return false;
        }
        queuedBytes += frame.encoded.getLength();
        if (sendLimit.isLimited() || receiveLimit.isLimited() || !unsentFrames.isEmpty()) {
            unsentFrames.add(new UnsentFrame(frame, delayMicros));
            unsentFrameBytes += frame.encoded.getLength();
            transmitChunk();
        } else {
            receivedBytes += stallCount > 0 ? 0 : frame.encoded.getLength();
            startTransit(frame, delayMicros);
        }
        return true;
    }

    /** The lane delivers nothing while the sum of all changes is positive. */
    void changeStallCount(int change) {
        stallCount += change;
        transmitChunk();
        scheduleDelivery();
    }

    /** Includes the part of a frame that has passed the bandwidth limits. */
    long getReceivedBytes() {
        return receivedBytes + transmittedBytes;
    }

    int getFrameCount() {
        return transits.size();
    }

    /** Loses the unsent frames, and all but the oldest frameCount frames in transit. */
    void truncateFrames(int frameCount) {
        unsentFrames.clear();
        queuedBytes -= unsentFrameBytes;
        unsentFrameBytes = 0;
        transmittedBytes = 0;
        while (transits.size() > frameCount) {
            queuedBytes -= transits.removeLast().frame().encoded.getLength();
        }
    }

    private void transmitChunk() {
        if (isTransmitting || stallCount > 0 || unsentFrames.isEmpty()) {
            return;
        }
        isTransmitting = true;
        long chunkBytes = Math.min(CHUNK_BYTES, unsentFrameBytes - transmittedBytes);
        long nowMicros = scheduler.getNowMicros();
        scheduler.scheduleAt(
                Math.max(
                        sendLimit.reserveBytes(chunkBytes, nowMicros),
                        receiveLimit.reserveBytes(chunkBytes, nowMicros)),
                () -> finishChunk(chunkBytes));
    }

    private void finishChunk(long chunkBytes) {
        transmittedBytes = Math.min(unsentFrameBytes, transmittedBytes + chunkBytes);
        while (!unsentFrames.isEmpty() && unsentFrames.element().frame().encoded.getLength() <= transmittedBytes) {
            UnsentFrame sent = unsentFrames.remove();
            transmittedBytes -= sent.frame().encoded.getLength();
            unsentFrameBytes -= sent.frame().encoded.getLength();
            receivedBytes += sent.frame().encoded.getLength();
            startTransit(sent.frame(), sent.delayMicros());
        }
        isTransmitting = false;
        transmitChunk();
    }

    private void startTransit(Frame frame, long delayMicros) {
        transits.add(new Transit(frame, scheduler.getNowMicros() + delayMicros));
        scheduleDelivery();
    }

    private void scheduleDelivery() {
        if (!isDeliveryScheduled && stallCount == 0 && !transits.isEmpty()) {
            isDeliveryScheduled = true;
            scheduler.scheduleAt(transits.element().arrivalMicros(), this::deliverFrames);
        }
    }

    private void deliverFrames() {
        while (stallCount == 0
                && !transits.isEmpty()
                && transits.element().arrivalMicros() <= scheduler.getNowMicros()) {
            Frame frame = transits.remove().frame();
            queuedBytes -= frame.encoded.getLength();
            receiver.accept(frame);
        }
        isDeliveryScheduled = false;
        scheduleDelivery();
    }
}
