package org.nauset.validator.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The first handler of a client connection, before TLS. While the connection is throttled, each received buffer waits
 * for its turn on a fair executor, which then pays for everything that the buffer causes: the TLS handshake, token checks
 * and the start of calls. Buffers also wait while the member has used up its refusals. Otherwise buffers pass at once.
 */
final class ReadThrottle extends ChannelDuplexHandler {
    /** More than the flights of a handshake, so that reading rarely pauses. A buffer has 2 to 64 KiB. */
    private static final int MAX_WAITING_BUFFER_COUNT = 4;

    private final ClientConnection connection;
    private final Queue<ByteBuf> waitingBuffers = new ArrayDeque<>(MAX_WAITING_BUFFER_COUNT);

    ReadThrottle(ClientConnection connection) {
        this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        connection.recordInput();
        if (waitingBuffers.isEmpty() && !connection.isThrottled()) {
            context.fireChannelRead(message);
            return;
        }
        ByteBuf buffer = (ByteBuf) message;
        connection.recordWaitingBytes(buffer.capacity());
        waitingBuffers.add(buffer);
        if (waitingBuffers.size() == 1) {
            connection.scheduleRead(() -> passBuffer(context));
        }
        context.channel().config().setAutoRead(hasRoom());
    }

    /** While autoRead is off, decoders request input themselves. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (hasRoom()) {
            context.read();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        waitingBuffers.forEach(ByteBuf::release);
        waitingBuffers.clear();
        context.fireChannelInactive();
    }

    private void passBuffer(ChannelHandlerContext context) {
        ByteBuf buffer = waitingBuffers.poll();
        if (buffer == null) {
            return;
        }
        connection.recordPassedBytes(buffer.capacity());
        context.fireChannelRead(buffer);
        context.fireChannelReadComplete();
        if (!waitingBuffers.isEmpty()) {
            connection.scheduleRead(() -> passBuffer(context));
        }
        context.channel().config().setAutoRead(hasRoom());
    }

    private boolean hasRoom() {
        return waitingBuffers.size() < MAX_WAITING_BUFFER_COUNT;
    }
}
