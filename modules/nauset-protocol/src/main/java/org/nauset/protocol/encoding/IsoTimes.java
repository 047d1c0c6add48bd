package org.nauset.protocol.encoding;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a time from a user, in the spellings of ISO 8601 that common tools write. A time without an offset is ambiguous. */
public final class IsoTimes {
    public static final String EXPECTED_FORMAT = "an ISO 8601 time with an offset, such as 2027-01-31T17:00:00Z";

    /** The extended or the basic format. A zone name in brackets adds nothing to the offset. */
    private static final Pattern TIME_PATTERN = Pattern.compile(
            "(?<date>\\d{4}-\\d\\d-\\d\\d|\\d{8})[T ]"
                    + "(?<hour>\\d\\d)(?::?(?<minute>\\d\\d)(?::?(?<second>\\d\\d(?:[.,]\\d{1,9})?))?)?"
                    + "(?: ?(?:Z|UTC)|(?: ?(?<sign>[+-])| (?=\\d\\d:?\\d\\d)(?<![T ]\\d\\d ))(?<offset>\\d\\d(?::?\\d\\d){0,2}))"
                    + "(?:\\[[\\w/+:-]+])?",
            Pattern.CASE_INSENSITIVE);

    private IsoTimes() {}

    /**
     * Between a time and an offset that both have minutes, a space counts as a plus sign, which is how that arrives from an unescaped URL.
     *
     * @throws DateTimeException unless text is a valid time of {@link #EXPECTED_FORMAT}
     */
    public static Instant parseTime(String text) {
        Matcher matcher = TIME_PATTERN.matcher(text);
        if (!matcher.matches()) {
            throw new DateTimeException("time=" + text + "; expected " + EXPECTED_FORMAT);
        }
        String offset = matcher.group("offset");
        return Instant.parse("%sT%s:%s:%s%s"
                .formatted(
                        LocalDate.parse(matcher.group("date").replace("-", ""), DateTimeFormatter.BASIC_ISO_DATE),
                        matcher.group("hour"),
                        Objects.requireNonNullElse(matcher.group("minute"), "00"),
                        Objects.requireNonNullElse(matcher.group("second"), "00")
                                .replace(',', '.'),
                        offset == null
                                ? ZoneOffset.UTC
                                : ZoneOffset.of(Objects.requireNonNullElse(matcher.group("sign"), "+") + offset)));
    }
}
