package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.cli.client.TimeConverter;

class IsoTimesTest {
    private final TimeConverter converter = new TimeConverter();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-31T17:00:00Z",
                "2027-01-31t17:00:00z",
                "2027-01-31T17:00Z",
                "2027-01-31T18+01:00",
                "2027-01-31T18:00:00+0100",
                "2027-01-31T18:00:00 01:00",
                "2027-01-31T11:30:00,000000000-05:30",
                "2027-01-31 18:00:00+01",
                "2027-01-31 12:00:00 -0500",
                "2027-01-31 17:00:00 UTC",
                "2027-01-31T18:00+01:00[Europe/Paris]",
                "20270131T170000Z",
                "20270131T1200-05"
            })
    void readsEachUnambiguousSpelling(String text) {
        assertThat(converter.convert(text)).isEqualTo("2027-01-31T17:00:00Z");
    }

    @Test
    void keepsTheFractionAfterAComma() {
        assertThat(converter.convert("2027-01-31T17:00:01,25Z")).isEqualTo("2027-01-31T17:00:01.250Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "2027-01-31",
                "2027-01-31T17:00:00",
                "2027-01-31 17:00:00",
                "2027-01-31 17 00",
                "2027-01-31 17 00:00",
                "2027-01-31T17:00 05",
                "2027-01-31T17:00:00 CST",
                "2027-01-31T17:00:00[Europe/Paris]",
                "2027-02-30T17:00:00Z",
                "2027-01-31T17:61:00Z",
                "2027-01-31T17:00:00+25:00"
            })
    void refusesAnAmbiguousOrInvalidTime(String text) {
        assertThatThrownBy(() -> converter.convert(text)).hasMessageContaining("with an offset");
    }
}
