package org.nauset.validator.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;

/**
 * Writes length-prefixed frames to a channel, one chunk at a time. SslHandler encrypts whatever is flushed into a
 * private copy, so frames stay in the shared {@link SendQueue} until the socket has accepted the previous chunk. Runs on
 * the channel's event loop.
 */
final class FrameWriter {
    /** One maximal unit of a 64-validator cluster, and the other frames of its step, need one system call. */
    private static final int MAX_CHUNK_BYTES = 320 << 10;

    private final Channel channel;
    private final SendQueue queue;
    private final PeerStatistics statistics;
    private final BooleanSupplier isConnectionOpen;
    private final List<Bytes> chunkSlices = new ArrayList<>();
    /** The unwritten end of a frame that did not fit the previous chunk. */
    private Bytes remainder = Bytes.EMPTY;

    private boolean isWriteInProgress;
    private boolean isInWriteLoop;
    private boolean hasWrittenSinceTick;

    /** @param isConnectionOpen false from the request to close, after which the channel stays active for a while */
    FrameWriter(Channel channel, SendQueue queue, PeerStatistics statistics, BooleanSupplier isConnectionOpen) {
        this.channel = channel;
        this.queue = queue;
        this.statistics = statistics;
        this.isConnectionOpen = isConnectionOpen;
    }

    static ByteBuf encodeFrame(Bytes frame) {
        return Unpooled.buffer(Integer.BYTES + frame.getLength())
                .writeInt(frame.getLength())
                .writeBytes(frame.getArray(), frame.getOffset(), frame.getLength());
    }

    void writeQueuedFrames() {
        if (isInWriteLoop) {
            return;
        }
        isInWriteLoop = true;
        while (!isWriteInProgress && channel.isActive()) {
            ByteBuf chunk = assembleChunk();
            if (chunk == null) {
                break;
            }
            writeChunk(chunk);
        }
        isInWriteLoop = false;
    }

    /** Writes an empty frame if nothing was written since the previous call. */
    void writeHeartbeatIfIdle() {
        if (!hasWrittenSinceTick && !isWriteInProgress) {
            writeChunk(encodeFrame(Bytes.EMPTY));
        }
        hasWrittenSinceTick = false;
    }

    private @Nullable ByteBuf assembleChunk() {
        int remainderBytes = Math.min(remainder.getLength(), MAX_CHUNK_BYTES);
        int chunkBytes = remainderBytes;
        while (chunkBytes < MAX_CHUNK_BYTES) {
            Bytes frame = queue.pollFrame(isConnectionOpen);
            if (frame == null) {
                break;
            }
            chunkSlices.add(frame);
            chunkBytes += Integer.BYTES + frame.getLength();
        }
        if (chunkBytes == 0) {
            return null;
        }
        // A length prefix is never split, so the last one may exceed MAX_CHUNK_BYTES.
        int capacityBytes = Math.min(chunkBytes, MAX_CHUNK_BYTES + Integer.BYTES);
        ByteBuf chunk = channel.alloc().directBuffer(capacityBytes, capacityBytes);
        remainder = copyPrefix(remainder, chunk);
        for (Bytes frame : chunkSlices) {
            remainder = copyPrefix(frame, chunk.writeInt(frame.getLength()));
        }
        chunkSlices.clear();
        return chunk;
    }

    /** Copies as much of source as fits, and returns the rest. */
    private static Bytes copyPrefix(Bytes source, ByteBuf chunk) {
        int copiedBytes = Math.min(source.getLength(), chunk.maxWritableBytes());
        chunk.writeBytes(source.getArray(), source.getOffset(), copiedBytes);
        return copiedBytes == source.getLength()
                ? Bytes.EMPTY
                : source.slice(copiedBytes, source.getLength() - copiedBytes);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the result.
    private void writeChunk(ByteBuf chunk) {
        isWriteInProgress = true;
        hasWrittenSinceTick = true;
        statistics.sentBytes.add(chunk.readableBytes());
        statistics.flushCount.increment();
        channel.writeAndFlush(chunk).addListener(result -> {
            if (result.isSuccess()) {
                isWriteInProgress = false;
                try {
                    writeQueuedFrames();
                } catch (RuntimeException | Error failure) {
                    // Netty only logs a listener's exception, which would leave the link sending only heartbeats.
                    channel.pipeline().fireExceptionCaught(failure);
                }
            } else {
                channel.close();
            }
        });
    }
}
