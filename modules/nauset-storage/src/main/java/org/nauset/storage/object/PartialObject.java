package org.nauset.storage.object;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.file.FileKind;

/**
 * The object of a block file that lacks heights. Its name lists its blocks, as in 000000000003.blocks.1-20_40-99, so no upload
 * replaces an object by one with other blocks, not even an object that the store hides.
 *
 * @param offsets its heights, less the first height that belongs to its number
 */
public record PartialObject(long number, LongRanges offsets) {
    private static final Pattern NAME_PATTERN = Pattern.compile("([0-9]{12})\\.blocks(\\.[0-9_-]+)");
    private static final Pattern RANGE_PATTERN = Pattern.compile("([0-9]{1,4})-([0-9]{1,4})");

    /** @param heights belong to one file */
    public static PartialObject create(LongRanges heights, int fileBlockCount) {
        long number = heights.getFirst() / fileBlockCount;
        return new PartialObject(number, shiftRanges(heights, -number * fileBlockCount));
    }

    /** Returns null for any other name. */
    public static @Nullable PartialObject parseName(String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        if (!matcher.matches()) {
            return null;
        }
        List<LongRanges.Range> ranges = RANGE_PATTERN
                .matcher(matcher.group(2))
                .results()
                .map(range -> new LongRanges.Range(Long.parseLong(range.group(1)), Long.parseLong(range.group(2))))
                .toList();
        PartialObject object =
                new PartialObject(Long.parseLong(matcher.group(1)), LongRanges.ofRanges(ranges.stream()));
        return object.formatSuffix().equals(matcher.group(2)) ? object : null;
    }

    public LongRanges getHeights(int fileBlockCount) {
        return shiftRanges(offsets.intersect(LongRanges.of(0, fileBlockCount - 1L)), number * fileBlockCount);
    }

    public String formatFileName() {
        return FileKind.BLOCKS.formatName(number);
    }

    /** What follows the name of its block file. */
    public String formatSuffix() {
        return offsets.listRanges().stream()
                .map(range -> range.first() + "-" + range.last())
                .collect(Collectors.joining("_", ".", ""));
    }

    private static LongRanges shiftRanges(LongRanges ranges, long distance) {
        return LongRanges.ofRanges(ranges.listRanges().stream()
                .map(range -> new LongRanges.Range(range.first() + distance, range.last() + distance)));
    }
}
