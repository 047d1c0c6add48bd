package org.nauset.validator.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import org.jspecify.annotations.Nullable;

/**
 * Between TLS and gRPC, copies each HTTP/2 frame into a buffer of its own size. gRPC keeps slices of its input, so one byte
 * of a request would otherwise retain a whole TLS record, which {@link BufferBudget} cannot see.
 */
final class FrameCopier extends LengthFieldBasedFrameDecoder {
    private static final int LENGTH_FIELD_BYTES = 3;

    private int remainingPrefaceBytes = Http2CodecUtil.connectionPrefaceBuf().readableBytes();

    /** gRPC announces the default SETTINGS_MAX_FRAME_SIZE. */
    FrameCopier() {
        super(
                Http2CodecUtil.FRAME_HEADER_LENGTH + Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE,
                /* lengthFieldOffset= */ 0,
                LENGTH_FIELD_BYTES,
                /* lengthAdjustment= */ Http2CodecUtil.FRAME_HEADER_LENGTH - LENGTH_FIELD_BYTES,
                /* initialBytesToStrip= */ 0);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
        if (remainingPrefaceBytes == 0) {
            return super.decode(context, input);
        }
        int length = Math.min(remainingPrefaceBytes, input.readableBytes());
        remainingPrefaceBytes -= length;
        return input.readRetainedSlice(length);
    }

    @Override
    protected ByteBuf extractFrame(ChannelHandlerContext context, ByteBuf input, int index, int length) {
        return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(input, index, length));
    }
}
