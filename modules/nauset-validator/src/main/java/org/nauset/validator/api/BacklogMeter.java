package org.nauset.validator.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/**
 * Between {@link FrameCopier} and gRPC, charges all input and output of a connection since its oldest unsent write. gRPC
 * queues headers without a limit, and keeps a refused call's input until the refusal is sent. {@link BufferBudget} sees
 * neither for a call that gRPC refuses itself, or that the client resets.
 */
final class BacklogMeter extends ChannelDuplexHandler {
    private final BufferCharge charge;
    /** The newest write since the last flush. Writes complete in order. */
    private @Nullable ChannelPromise unflushedWrite;

    private int unsentFlushCount;
    /** Input and output together. The next two fields are earlier values of it. */
    private long trafficBytes;

    private long flushedTrafficBytes;
    private long releasedTrafficBytes;

    BacklogMeter(BufferCharge charge) {
        this.charge = charge;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        recordBuffer((ByteBuf) message);
        updateCharge();
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        recordBuffer((ByteBuf) message);
        unflushedWrite = promise.unvoid();
        var _ = context.write(message, unflushedWrite);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        ChannelPromise lastWrite = unflushedWrite;
        unflushedWrite = null;
        if (lastWrite != null) {
            // gRPC queues its replies, so those to the input since the previous flush may be in a later one.
            long answeredBytes = flushedTrafficBytes;
            flushedTrafficBytes = trafficBytes;
            unsentFlushCount++;
            var _ = lastWrite.addListener(_ -> {
                unsentFlushCount--;
                releasedTrafficBytes = answeredBytes;
                updateCharge();
            });
        }
        context.flush();
        updateCharge();
    }

    private void recordBuffer(ByteBuf buffer) {
        trafficBytes += Math.max(BufferBudget.MIN_FRAME_BYTES, buffer.readableBytes());
    }

    private void updateCharge() {
        charge.setAmount(unsentFlushCount > 0 ? trafficBytes - releasedTrafficBytes : 0);
    }
}
