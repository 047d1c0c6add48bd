package org.nauset.cli.client;

import java.time.DateTimeException;
import java.time.Instant;
import org.nauset.protocol.encoding.IsoTimes;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time option. A time without an offset is ambiguous, and therefore an error. */
public final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
        try {
            return IsoTimes.parseTime(text);
        } catch (DateTimeException exception) {
            throw new TypeConversionException("time=" + text + "; expected " + IsoTimes.EXPECTED_FORMAT);
        }
    }
}
