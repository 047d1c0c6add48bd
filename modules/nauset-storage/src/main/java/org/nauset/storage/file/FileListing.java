package org.nauset.storage.file;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.disk.Disk;

/**
 * The store's own files in one or more directories. Other names are ignored.
 *
 * @param subdirectories subdirectory S holds the files with the numbers from S * NUMBERS_PER_SUBDIRECTORY
 */
public record FileListing(
        Map<FileKind, LongRanges> numbersByKind, LongRanges subdirectories, List<String> temporaryNames) {
    public static final int NUMBERS_PER_SUBDIRECTORY = 10_000;

    private static final Pattern FILE_PATTERN = Pattern.compile("([0-9]{12})(\\.[a-z]+)(\\.tmp)?");
    private static final Pattern SUBDIRECTORY_PATTERN = Pattern.compile("[0-9]{8}");

    public static FileListing listRoot(Disk disk) throws IOException {
        return parseNames(disk.listFiles(Disk.ROOT));
    }

    /** Omits the files that belong elsewhere, because an operator's directory may have such a name too, like 20270108. */
    public static FileListing listSubdirectory(Disk disk, long subdirectory) throws IOException {
        FileListing listing = parseNames(disk.listFiles(formatSubdirectory(subdirectory)));
        LongRanges ownNumbers = LongRanges.of(subdirectory).expandValues(NUMBERS_PER_SUBDIRECTORY);
        Map<FileKind, LongRanges> numbers = new EnumMap<>(FileKind.class);
        for (FileKind kind : List.of(
                FileKind.SEGMENT, FileKind.BLOCKS, FileKind.RELEASE_RECORD, FileKind.DAMAGE_MARK, FileKind.INDEX)) {
            numbers.put(kind, listing.getNumbers(kind).intersect(ownNumbers));
        }
        numbers.put(
                FileKind.SUMMARY,
                LongRanges.ofValues(listing.getNumbers(FileKind.SUMMARY)
                        .streamValues()
                        .filter(number -> ownNumbers.contains(
                                FileGroup.decodeSummaryNumber(number).getLastNumber()))));
        return new FileListing(numbers, LongRanges.EMPTY, List.of());
    }

    public static String formatSubdirectory(long subdirectory) {
        return Strings.padStart(Long.toString(subdirectory), 8, '0');
    }

    public LongRanges getNumbers(FileKind kind) {
        return numbersByKind.getOrDefault(kind, LongRanges.EMPTY);
    }

    FileListing addFiles(FileListing other) {
        Map<FileKind, LongRanges> numbers = new EnumMap<>(numbersByKind);
        other.numbersByKind.forEach((kind, otherNumbers) -> numbers.merge(kind, otherNumbers, LongRanges::unite));
        return new FileListing(numbers, subdirectories, temporaryNames);
    }

    public static FileListing parseNames(List<String> names) {
        Map<String, LongStream.Builder> numbersBySuffix = new HashMap<>();
        for (FileKind kind : FileKind.values()) {
            numbersBySuffix.put(kind.getSuffix(), LongStream.builder());
        }
        LongStream.Builder subdirectories = LongStream.builder();
        List<String> temporaryNames = new ArrayList<>();
        Matcher matcher = FILE_PATTERN.matcher("");
        for (String name : names) {
            if (matcher.reset(name).matches()) {
                LongStream.Builder numbers = numbersBySuffix.get(matcher.group(2));
                if (numbers != null && matcher.group(3) == null) {
                    numbers.add(Long.parseLong(matcher.group(1)));
                } else if (numbers != null) {
                    temporaryNames.add(name);
                }
            } else if (SUBDIRECTORY_PATTERN.matcher(name).matches()) {
                subdirectories.add(Long.parseLong(name));
            }
        }
        Map<FileKind, LongRanges> numbersByKind = new EnumMap<>(FileKind.class);
        for (FileKind kind : FileKind.values()) {
            numbersByKind.put(
                    kind,
                    LongRanges.ofValues(requireNonNull(numbersBySuffix.get(kind.getSuffix()))
                            .build()));
        }
        return new FileListing(numbersByKind, LongRanges.ofValues(subdirectories.build()), temporaryNames);
    }
}
