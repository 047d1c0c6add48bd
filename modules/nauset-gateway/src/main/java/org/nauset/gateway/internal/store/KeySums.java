package org.nauset.gateway.internal.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.nauset.gateway.internal.store.RowStore.KeyRange;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * The sum of the keys' checksums in each bucket, which is the range of the keys with one prefix. A bucket that the database returns
 * with that sum is complete, so it proves the absence of every other key. It takes at most 3 bytes per key.
 *
 * <p>When the buckets are full, their number doubles, a few at a time and in the order of their prefixes.
 */
final class KeySums {
    private static final int MIN_PREFIX_BITS = 4;
    /** 256 MiB. Above 268 million keys, the buckets grow instead. */
    private static final int MAX_PREFIX_BITS = 26;

    private static final int MAX_KEYS_PER_BUCKET = 4;

    record Bucket(int prefixBits, int prefix) {
        KeyRange toRange() {
            int firstWord = prefix << (Integer.SIZE - prefixBits);
            return new KeyRange(
                    new ByteWriter(Integer.BYTES).writeInt(firstWord).toBytes(),
                    new ByteWriter(StoredRow.KEY_BYTES)
                            .writeInt(firstWord | (-1 >>> prefixBits))
                            .writeInt(-1)
                            .writeLong(-1)
                            .toBytes());
        }
    }

    private int prefixBits = MIN_PREFIX_BITS;
    private int[] sums;
    /** The sums of the halves of the first splitCount buckets. */
    private int[] splitSums = new int[0];

    private int splitCount;
    private Totals totals = Totals.EMPTY;

    KeySums(long expectedKeyCount) {
        while (isFull(expectedKeyCount)) {
            prefixBits++;
        }
        sums = new int[1 << prefixBits];
    }

    Totals getTotals() {
        return totals;
    }

    void addKey(Bytes key) {
        int checksum = IntegrityChecker.computeChecksum(key);
        addToSum(key, checksum);
        totals = totals.addRow(checksum);
    }

    void removeKey(Bytes key) {
        int checksum = IntegrityChecker.computeChecksum(key);
        addToSum(key, -checksum);
        totals = totals.removeRow(checksum);
    }

    /** A damaged key may have any length. */
    Bucket findBucket(Bytes key) {
        int firstWord = key.getLength() < Integer.BYTES ? 0 : new ByteReader(key).readInt();
        int bitCount = firstWord >>> (Integer.SIZE - prefixBits) < splitCount ? prefixBits + 1 : prefixBits;
        return new Bucket(bitCount, firstWord >>> (Integer.SIZE - bitCount));
    }

    /** Whether keys are exactly those of buckets. */
    boolean matchesKeys(List<Bucket> buckets, List<Bytes> keys) {
        Map<Bucket, Integer> differences = new HashMap<>();
        buckets.forEach(bucket -> differences.put(bucket, selectSums(bucket)[bucket.prefix()]));
        keys.forEach(key -> differences.merge(findBucket(key), -IntegrityChecker.computeChecksum(key), Integer::sum));
        return differences.values().stream().allMatch(difference -> difference == 0);
    }

    /** The next buckets to split; none unless the buckets are full. */
    List<Bucket> listFullBuckets(int maxCount) {
        int endPrefix = isFull(totals.rowCount()) ? Math.min(sums.length, splitCount + maxCount) : splitCount;
        return IntStream.range(splitCount, endPrefix)
                .mapToObj(prefix -> new Bucket(prefixBits, prefix))
                .toList();
    }

    /** @param keys those of the next bucketCount full buckets */
    void splitBuckets(int bucketCount, List<Bytes> keys) {
        if (splitCount == 0) {
            splitSums = new int[2 * sums.length];
        }
        splitCount += bucketCount;
        keys.forEach(key -> addToSum(key, IntegrityChecker.computeChecksum(key)));
        if (splitCount == sums.length) {
            sums = splitSums;
            splitCount = 0;
            prefixBits++;
        }
    }

    private boolean isFull(long keyCount) {
        return prefixBits < MAX_PREFIX_BITS && keyCount > (long) MAX_KEYS_PER_BUCKET << prefixBits;
    }

    private void addToSum(Bytes key, int difference) {
        Bucket bucket = findBucket(key);
        selectSums(bucket)[bucket.prefix()] += difference;
    }

    private int[] selectSums(Bucket bucket) {
        return bucket.prefixBits() == prefixBits ? sums : splitSums;
    }
}
