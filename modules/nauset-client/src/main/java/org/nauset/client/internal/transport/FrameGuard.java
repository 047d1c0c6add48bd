package org.nauset.client.internal.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.ssl.SslHandler;
import org.nauset.client.internal.routing.GatewayConnection;

/** Between TLS and gRPC, bounds the memory that a validator's HTTP/2 frames can hold beyond the flow-control window. */
final class FrameGuard {
    private static final int LENGTH_FIELD_BYTES = 3;
    /** Requests wait in the flow controller while the socket is full, so only acknowledgements and resets can reach this. */
    private static final int MAX_UNSENT_WRITE_COUNT = 10_000;

    private FrameGuard() {}

    /** Returns channel, which must not be registered yet. */
    static Channel guardChannel(Channel channel) {
        channel.pipeline().addFirst(new Installer());
        return channel;
    }

    /** gRPC adds its TLS handler once the channel, or its proxy, has connected. */
    private static final class Installer extends ChannelDuplexHandler {
        /** gRPC has no setting for this timeout, which the TLS handler starts just after its first flush. */
        @Override
        public void flush(ChannelHandlerContext context) {
            SslHandler tls = context.pipeline().get(SslHandler.class);
            if (tls != null) {
                tls.setHandshakeTimeoutMillis(GatewayConnection.HANDSHAKE_TIMEOUT_MILLIS);
            }
            context.flush();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ChannelHandlerContext tlsContext = context.pipeline().context(SslHandler.class);
            if (tlsContext != null) {
                context.pipeline()
                        .addAfter(tlsContext.name(), null, new WriteLimiter())
                        .addAfter(tlsContext.name(), null, new InputCopier())
                        .remove(this);
            }
            context.fireChannelRead(message);
        }
    }

    /** gRPC keeps slices of its input, so one byte of a response would otherwise retain a whole TLS record. */
    private static final class InputCopier extends LengthFieldBasedFrameDecoder {
        InputCopier() {
            super(
                    Http2CodecUtil.FRAME_HEADER_LENGTH + Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE,
                    /* lengthFieldOffset= */ 0,
                    LENGTH_FIELD_BYTES,
                    /* lengthAdjustment= */ Http2CodecUtil.FRAME_HEADER_LENGTH - LENGTH_FIELD_BYTES,
                    /* initialBytesToStrip= */ 0);
        }

        @Override
        protected ByteBuf extractFrame(ChannelHandlerContext context, ByteBuf input, int index, int length) {
            Http2Flags flags = new Http2Flags(input.getUnsignedByte(index + LENGTH_FIELD_BYTES + 1));
            if (input.getByte(index + LENGTH_FIELD_BYTES) == Http2FrameTypes.DATA
                    && (flags.paddingPresent()
                            || (length == Http2CodecUtil.FRAME_HEADER_LENGTH && !flags.endOfStream()))) {
                input.skipBytes(input.readableBytes());
                throw new CorruptedFrameException("a DATA frame is empty or padded");
            }
            return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(input, index, length));
        }
    }

    /** HTTP/2 answers each PING and SETTINGS frame, and frames of closed streams, also if the validator reads nothing. */
    @SuppressWarnings("FutureReturnValueIgnored") // gRPC handles the results of its writes, and the close.
    private static final class WriteLimiter extends ChannelOutboundHandlerAdapter {
        private int unsentCount;
        private final ChannelFutureListener completionListener = future -> unsentCount--;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            boolean exceedsLimit = ++unsentCount > MAX_UNSENT_WRITE_COUNT;
            context.write(message, promise.unvoid().addListener(completionListener));
            if (exceedsLimit) {
                // Below TLS, whose own close would wait for the socket.
                context.pipeline().firstContext().close();
            }
        }
    }
}
