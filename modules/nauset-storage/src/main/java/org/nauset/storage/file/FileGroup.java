package org.nauset.storage.file;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.nauset.consensus.collection.LongRanges;

/** The 16^level consecutive file numbers that start at groupIndex * 16^level. A group of level 0 is one file. */
public record FileGroup(int level, long groupIndex) {
    /** The root covers all file numbers that fit a location. */
    public static final FileGroup ROOT = new FileGroup(7, 0);

    private static final int FAN_OUT_BITS = 4;

    /** A summary's file name starts with its level, as two decimal digits. */
    private static final long SUMMARY_NUMBERS_PER_LEVEL = 10_000_000_000L;

    public static FileGroup decodeSummaryNumber(long number) {
        return new FileGroup((int) (number / SUMMARY_NUMBERS_PER_LEVEL), number % SUMMARY_NUMBERS_PER_LEVEL);
    }

    /** The groups above level 0 that contain the file with this number. */
    public static List<FileGroup> listAncestors(long number) {
        return IntStream.rangeClosed(1, ROOT.level)
                .mapToObj(level -> new FileGroup(level, number >> (level * FAN_OUT_BITS)))
                .toList();
    }

    /** Ascends with the level, so that a group follows its children. */
    public long getSummaryNumber() {
        return level * SUMMARY_NUMBERS_PER_LEVEL + groupIndex;
    }

    public long getFirstNumber() {
        return groupIndex << (level * FAN_OUT_BITS);
    }

    public long getLastNumber() {
        return ((groupIndex + 1) << (level * FAN_OUT_BITS)) - 1;
    }

    /** The children that contain one of numbers, newest first. */
    public List<FileGroup> listChildren(LongRanges numbers) {
        List<FileGroup> children = new ArrayList<>();
        for (long number = numbers.findPrevious(getLastNumber());
                number >= getFirstNumber();
                number = numbers.findPrevious(children.getLast().getFirstNumber() - 1)) {
            children.add(new FileGroup(level - 1, number >> ((level - 1) * FAN_OUT_BITS)));
        }
        return children;
    }
}
