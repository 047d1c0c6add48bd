package org.nauset.protocol.crypto;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Map;
import java.util.function.Function;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** One member's secret shares of the beacon key and of the checkpoint key. */
public record SharePair(Bytes beaconShare, Bytes checkpointShare) {
    public static final int SIZE_BYTES = 2 * BlsKeys.SCALAR_SIZE_BYTES;

    public static SharePair read(ByteReader reader) {
        return new SharePair(
                reader.copyFixedBytes(BlsKeys.SCALAR_SIZE_BYTES), reader.copyFixedBytes(BlsKeys.SCALAR_SIZE_BYTES));
    }

    public Bytes encode() {
        return new ByteWriter(SIZE_BYTES)
                .writeFixedBytes(beaconShare)
                .writeFixedBytes(checkpointShare)
                .toBytes();
    }

    /** Returns whether both shares are valid secret keys with these public keys. */
    public boolean hasPublicKeys(SharingScheme scheme, Bytes beaconKey, Bytes checkpointKey) {
        try {
            return beaconKey.equals(Bytes.wrap(
                            scheme.createShareKey(beaconShare.toByteArray()).getPublicKey()))
                    && checkpointKey.equals(Bytes.wrap(
                            scheme.createShareKey(checkpointShare.toByteArray()).getPublicKey()));
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    /** Returns no bytes if {@code encryptionKey} is unusable. */
    public Bytes encryptShares(SharingScheme scheme, Bytes encryptionKey, byte[] context) {
        return scheme.encryptMessage(encryptionKey.toByteArray(), context, encode().toByteArray())
                .map(Bytes::wrap)
                .orElse(Bytes.EMPTY);
    }

    /** Adds pairs of BLS12-381 scalars. */
    public static SharePair addPairs(Collection<SharePair> pairs) {
        return combinePairs(getter -> SecretPolynomial.addShares(
                BlsKeys.GROUP_ORDER, pairs.stream().map(getter).toList()));
    }

    /** Computes the BLS12-381 pair of {@code memberIndex} from at least q pairs of one dealing, by member index. */
    public static SharePair interpolatePair(Map<Integer, SharePair> pairs, int memberIndex) {
        return combinePairs(getter -> SecretPolynomial.interpolateShare(
                BlsKeys.GROUP_ORDER, Maps.transformValues(pairs, getter::apply), memberIndex));
    }

    private static SharePair combinePairs(Function<Function<SharePair, byte[]>, byte[]> combiner) {
        return new SharePair(
                Bytes.wrap(combiner.apply(pair -> pair.beaconShare.toByteArray())),
                Bytes.wrap(combiner.apply(pair -> pair.checkpointShare.toByteArray())));
    }
}
