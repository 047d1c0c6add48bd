package org.nauset.client.line;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The two sequences that a reader can follow. */
public enum StreamKind {
    ENTRIES("position"),
    INBOX("ordinal");

    private final String cursorName;

    StreamKind(String cursorName) {
        this.cursorName = cursorName;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getCursorName() {
        return cursorName;
    }

    public String getNextCursorName() {
        return "next_" + cursorName;
    }

    /** The JSON fields which state that no entry from nextCursor on is dated before watermarkMillis. */
    public Map<String, Long> createWatermarkFields(long watermarkMillis, long nextCursor) {
        Map<String, Long> fields = new LinkedHashMap<>();
        fields.put("watermark", watermarkMillis);
        fields.put(getNextCursorName(), nextCursor);
        return fields;
    }
}
