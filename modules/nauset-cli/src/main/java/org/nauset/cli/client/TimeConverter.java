package org.nauset.cli.client;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time option. A time without an offset is ambiguous, and therefore an error. */
public final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException exception) {
            throw new TypeConversionException(
                    "time=" + text + "; expected an RFC 3339 time with an offset, such as 2027-01-31T17:00:00Z");
        }
    }
}
