package org.nauset.validator.peer;

import io.netty.buffer.ByteBuf;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/** Splits a byte stream into frames: a 4-byte length, then the content, copied once into an array of its own. */
final class FrameReader {
    private final IntSupplier maxFrameBytes;
    private final IntSupplier maxSkippedFrameBytes;
    private int remainingSkippedBytes;
    private int lengthPrefix;
    private int prefixByteCount;
    private byte @Nullable [] content;
    private int contentByteCount;

    FrameReader(IntSupplier maxFrameBytes) {
        this(maxFrameBytes, () -> 0);
    }

    /** @param maxSkippedFrameBytes a frame above maxFrameBytes, up to this size, is discarded and read as an empty one */
    FrameReader(IntSupplier maxFrameBytes, IntSupplier maxSkippedFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
        this.maxSkippedFrameBytes = maxSkippedFrameBytes;
    }

    /**
     * Consumes input up to the end of the next frame, and returns the frame, or null if it is still incomplete.
     *
     * @throws MalformedException before any allocation, if the length exceeds the limit
     */
    @Nullable
    Bytes readFrame(ByteBuf input) {
        if (content == null) {
            for (; prefixByteCount < Integer.BYTES && input.isReadable(); prefixByteCount++) {
                lengthPrefix = lengthPrefix << Byte.SIZE | input.readUnsignedByte();
            }
            if (prefixByteCount < Integer.BYTES) {
                return null;
            }
            int maxBytes = maxFrameBytes.getAsInt();
            MalformedException.checkRange(
                    "frameBytes",
                    Integer.toUnsignedLong(lengthPrefix),
                    0,
                    Math.max(maxBytes, maxSkippedFrameBytes.getAsInt()));
            remainingSkippedBytes = lengthPrefix > maxBytes ? lengthPrefix : 0;
            content = new byte[lengthPrefix - remainingSkippedBytes];
        }
        int skippedBytes = Math.min(input.readableBytes(), remainingSkippedBytes);
        input.skipBytes(skippedBytes);
        remainingSkippedBytes -= skippedBytes;
        int copiedBytes = Math.min(input.readableBytes(), content.length - contentByteCount);
        input.readBytes(content, contentByteCount, copiedBytes);
        contentByteCount += copiedBytes;
        if (contentByteCount < content.length || remainingSkippedBytes > 0) {
            return null;
        }
        Bytes frame = Bytes.wrap(content);
        content = null;
        contentByteCount = 0;
        prefixByteCount = 0;
        return frame;
    }

    boolean hasPartialFrame() {
        return content != null;
    }
}
