package org.nauset.http.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeLogTest {
    private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String HEADER = "00-" + TRACE_ID + "-00f067aa0ba902b7-01";

    @Test
    void onlyOneValidHeaderGivesATraceId() {
        String laterVersion = "cc" + HEADER.substring(2);
        for (String header : List.of(HEADER, laterVersion, laterVersion + "-more")) {
            assertThat(OutcomeLog.parseTraceId(List.of(header))).as(header).isEqualTo(TRACE_ID);
        }
        for (String header : List.of(
                HEADER + "-more",
                laterVersion + "x",
                "ff" + HEADER.substring(2),
                HEADER.replace("bf", "BF"),
                HEADER.replace(TRACE_ID, "0".repeat(32)),
                HEADER.replace("00f067aa0ba902b7", "0".repeat(16)))) {
            assertThat(OutcomeLog.parseTraceId(List.of(header))).as(header).isNull();
        }
        assertThat(OutcomeLog.parseTraceId(List.of())).isNull();
        assertThat(OutcomeLog.parseTraceId(List.of(HEADER, HEADER))).isNull();
    }
}
