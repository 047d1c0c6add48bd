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
 * with that sum is complete, so it proves the absence of every other key. Each bucket also has a Bloom filter of one word, which
 * proves the absence of most new keys without a query. Together they take at most 6 bytes per key.
 *
 * <p>When the buckets are full, their number doubles, a few at a time and in the order of their prefixes.
 */
final class KeySums {
    private static final int MIN_PREFIX_BITS = 4;
    /** 512 MiB. Above 268 million keys, the buckets grow instead. */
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

    /** The buckets with one number of prefix bits, by prefix. */
    private static final class Level {
        final int[] sums;
        /** They may still have the bits of removed keys. */
        final int[] filters;

        Level(int bucketCount) {
            sums = new int[bucketCount];
            filters = new int[bucketCount];
        }
    }

    private int prefixBits = MIN_PREFIX_BITS;
    private Level level;
    /** The halves of the first splitCount buckets. */
    private Level splitLevel = new Level(0);

    private int splitCount;
    private Totals totals = Totals.EMPTY;

    KeySums(long expectedKeyCount) {
        while (isFull(expectedKeyCount)) {
            prefixBits++;
        }
        level = new Level(1 << prefixBits);
    }

    Totals getTotals() {
        return totals;
    }

    void addKey(Bytes key) {
        int checksum = IntegrityChecker.computeChecksum(key);
        addToBucket(key, checksum);
        totals = totals.addRow(checksum);
    }

    void removeKey(Bytes key) {
        int checksum = IntegrityChecker.computeChecksum(key);
        Bucket bucket = findBucket(key);
        selectLevel(bucket).sums[bucket.prefix()] -= checksum;
        totals = totals.removeRow(checksum);
    }

    /** A damaged key may have any length. */
    Bucket findBucket(Bytes key) {
        int firstWord = key.getLength() < Integer.BYTES ? 0 : new ByteReader(key).readInt();
        int bitCount = firstWord >>> (Integer.SIZE - prefixBits) < splitCount ? prefixBits + 1 : prefixBits;
        return new Bucket(bitCount, firstWord >>> (Integer.SIZE - bitCount));
    }

    /** False only if key is absent. */
    boolean mayContainKey(Bytes key) {
        Bucket bucket = findBucket(key);
        int keyBits = computeFilterBits(IntegrityChecker.computeChecksum(key));
        return (selectLevel(bucket).filters[bucket.prefix()] & keyBits) == keyBits;
    }

    /** Whether keys are exactly those of buckets. If so, their filters forget the removed keys. */
    boolean confirmKeys(List<Bucket> buckets, List<Bytes> keys) {
        Map<Bucket, Integer> differences = new HashMap<>();
        buckets.forEach(bucket -> differences.put(bucket, selectLevel(bucket).sums[bucket.prefix()]));
        keys.forEach(key -> differences.merge(findBucket(key), -IntegrityChecker.computeChecksum(key), Integer::sum));
        if (differences.values().stream().anyMatch(difference -> difference != 0)) {
            return false;
        }
        buckets.forEach(bucket -> selectLevel(bucket).filters[bucket.prefix()] = 0);
        keys.forEach(key -> addToFilter(findBucket(key), IntegrityChecker.computeChecksum(key)));
        return true;
    }

    /** The next buckets to split, which are adjacent; none unless the buckets are full. */
    List<Bucket> listFullBuckets(int maxCount) {
        int endPrefix = isFull(totals.rowCount()) ? Math.min(level.sums.length, splitCount + maxCount) : splitCount;
        return IntStream.range(splitCount, endPrefix)
                .mapToObj(prefix -> new Bucket(prefixBits, prefix))
                .toList();
    }

    /** @param keys those of the next bucketCount full buckets */
    void splitBuckets(int bucketCount, List<Bytes> keys) {
        if (splitCount == 0) {
            splitLevel = new Level(2 * level.sums.length);
        }
        splitCount += bucketCount;
        keys.forEach(key -> addToBucket(key, IntegrityChecker.computeChecksum(key)));
        if (splitCount == level.sums.length) {
            level = splitLevel;
            splitCount = 0;
            prefixBits++;
        }
    }

    private boolean isFull(long keyCount) {
        return prefixBits < MAX_PREFIX_BITS && keyCount > (long) MAX_KEYS_PER_BUCKET << prefixBits;
    }

    private void addToBucket(Bytes key, int checksum) {
        Bucket bucket = findBucket(key);
        selectLevel(bucket).sums[bucket.prefix()] += checksum;
        addToFilter(bucket, checksum);
    }

    private void addToFilter(Bucket bucket, int checksum) {
        selectLevel(bucket).filters[bucket.prefix()] |= computeFilterBits(checksum);
    }

    /** A shift uses the lowest five bits of its distance. */
    private static int computeFilterBits(int checksum) {
        return (1 << checksum) | (1 << (checksum >>> 5)) | (1 << (checksum >>> 10));
    }

    private Level selectLevel(Bucket bucket) {
        return bucket.prefixBits() == prefixBits ? level : splitLevel;
    }
}
