package org.nauset.consensus.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.nauset.protocol.crypto.BlsKeys.SCALAR_SIZE_BYTES;
import static org.nauset.protocol.crypto.BlsKeys.SIGNATURE_SIZE_BYTES;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.math.BigInteger;
import java.util.List;
import org.nauset.protocol.crypto.BlsKeys;

/** Pippenger's algorithm in G1. The native blst library exports it, but its Java binding does not. */
final class MultiScalarMultiplication {
    private static final int AFFINE_POINT_SIZE_BYTES = 96;
    private static final int PROJECTIVE_POINT_SIZE_BYTES = 144;
    /** The other bits of a point's first byte are flags, which are 0 in the uncompressed encoding. */
    private static final int COORDINATE_MASK = 0x1f;

    private static final int BLST_SUCCESS = 0;

    private static final MethodHandle UNCOMPRESS =
            findFunction("blst_p1_uncompress", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    private static final MethodHandle DESERIALIZE =
            findFunction("blst_p1_deserialize", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    private static final MethodHandle COMPRESS_AFFINE =
            findFunction("blst_p1_affine_compress", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    private static final MethodHandle SERIALIZE_AFFINE =
            findFunction("blst_p1_affine_serialize", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    private static final MethodHandle NEGATE_COORDINATE =
            findFunction("blst_fp_cneg", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_BOOLEAN));
    private static final MethodHandle COMPRESS =
            findFunction("blst_p1_compress", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    private static final MethodHandle MULTIPLY =
            findFunction("blst_p1_mult", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS, JAVA_LONG));
    private static final MethodHandle GET_SCRATCH_SIZE =
            findFunction("blst_p1s_mult_pippenger_scratch_sizeof", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle PIPPENGER = findFunction(
            "blst_p1s_mult_pippenger",
            FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS));

    private MultiScalarMultiplication() {}

    /**
     * Returns {@code commonFactor * sum(weights[i] * points[i])}, compressed. If a point is malformed, returns zero
     * bytes, which encode no point. Subgroup membership is not checked.
     *
     * @param points compressed, and each optionally followed by the result of {@link #computeYCoordinate}
     */
    static byte[] multiplyPoints(byte[][] points, List<BigInteger> weights, BigInteger commonFactor) {
        int weightSizeBytes = 1;
        for (BigInteger weight : weights) {
            weightSizeBytes =
                    Math.max(weightSizeBytes, Math.ceilDiv(weight.abs().bitLength(), Byte.SIZE));
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(AFFINE_POINT_SIZE_BYTES);
            MemorySegment affinePoints = arena.allocate((long) AFFINE_POINT_SIZE_BYTES * points.length, Long.BYTES);
            MemorySegment scalars = arena.allocate((long) weightSizeBytes * points.length);
            for (int i = 0; i < points.length; i++) {
                MemorySegment affinePoint = affinePoints.asSlice((long) i * AFFINE_POINT_SIZE_BYTES);
                if (!decodePoint(points[i], buffer, affinePoint)) {
                    return new byte[SIGNATURE_SIZE_BYTES];
                }
                if (weights.get(i).signum() < 0) {
                    MemorySegment yCoordinate = affinePoint.asSlice(AFFINE_POINT_SIZE_BYTES / 2);
                    NEGATE_COORDINATE.invoke(yCoordinate, yCoordinate, true);
                }
                writeLittleEndian(weights.get(i).abs(), scalars.asSlice((long) i * weightSizeBytes, weightSizeBytes));
            }
            MemorySegment sum = arena.allocate(PROJECTIVE_POINT_SIZE_BYTES, Long.BYTES);
            long pointCount = points.length;
            PIPPENGER.invoke(
                    sum,
                    createPointerList(arena, affinePoints),
                    pointCount,
                    createPointerList(arena, scalars),
                    (long) weightSizeBytes * Byte.SIZE,
                    arena.allocate((long) GET_SCRATCH_SIZE.invoke(pointCount), Long.BYTES));

            MemorySegment factor = arena.allocate(SCALAR_SIZE_BYTES, Long.BYTES);
            writeLittleEndian(commonFactor, factor);
            MULTIPLY.invoke(sum, sum, factor, (long) BlsKeys.GROUP_ORDER.bitLength());
            COMPRESS.invoke(buffer, sum);
            return buffer.asSlice(0, SIGNATURE_SIZE_BYTES).toArray(JAVA_BYTE);
        } catch (Throwable e) {
            throw new IllegalStateException("multi-scalar multiplication failed, pointCount=" + points.length, e);
        }
    }

    /** Returns zero bytes if point is malformed. */
    static byte[] computeYCoordinate(byte[] point) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(AFFINE_POINT_SIZE_BYTES);
            MemorySegment affinePoint = arena.allocate(AFFINE_POINT_SIZE_BYTES, Long.BYTES);
            if (!decodePoint(point, buffer, affinePoint)) {
                return new byte[SIGNATURE_SIZE_BYTES];
            }
            SERIALIZE_AFFINE.invoke(buffer, affinePoint);
            return buffer.asSlice(SIGNATURE_SIZE_BYTES).toArray(JAVA_BYTE);
        } catch (Throwable e) {
            throw new IllegalStateException("decompressing a point failed", e);
        }
    }

    /** The result depends only on the compressed point. A y coordinate that matches it saves a square root. */
    private static boolean decodePoint(byte[] point, MemorySegment buffer, MemorySegment affinePoint) throws Throwable {
        if (point.length != SIGNATURE_SIZE_BYTES && point.length != AFFINE_POINT_SIZE_BYTES) {
            return false;
        }
        MemorySegment compressedPoint = MemorySegment.ofArray(point).asSlice(0, SIGNATURE_SIZE_BYTES);
        if (point.length == AFFINE_POINT_SIZE_BYTES) {
            buffer.copyFrom(MemorySegment.ofArray(point)).set(JAVA_BYTE, 0, (byte) (point[0] & COORDINATE_MASK));
            if ((int) DESERIALIZE.invoke(affinePoint, buffer) == BLST_SUCCESS) {
                COMPRESS_AFFINE.invoke(buffer, affinePoint);
                if (buffer.asSlice(0, SIGNATURE_SIZE_BYTES).mismatch(compressedPoint) < 0) {
                    return true;
                }
            }
        }
        return (int) UNCOMPRESS.invoke(affinePoint, buffer.copyFrom(compressedPoint)) == BLST_SUCCESS;
    }

    /** blst reads the list {first element, NULL} as one contiguous array. */
    private static MemorySegment createPointerList(Arena arena, MemorySegment elements) {
        MemorySegment pointers = arena.allocate(ADDRESS, 2);
        pointers.set(ADDRESS, 0, elements);
        return pointers;
    }

    private static void writeLittleEndian(BigInteger value, MemorySegment zeroedTarget) {
        byte[] bigEndian = value.toByteArray();
        for (int i = 0; i < Math.min(bigEndian.length, zeroedTarget.byteSize()); i++) {
            zeroedTarget.set(JAVA_BYTE, i, bigEndian[bigEndian.length - 1 - i]);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        BlsKeys.loadLibrary();
        return Linker.nativeLinker().downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), descriptor);
    }
}
