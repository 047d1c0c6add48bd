package org.nauset.client.line;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.nauset.protocol.encoding.Digest;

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

    /** Names the sequence to which a cursor belongs: CLUSTER_ID/entries, or CLUSTER_ID/inbox/MEMBER_INDEX. */
    public String formatStreamId(Digest clusterId, int memberIndex) {
        return clusterId.toBytes().toHex() + "/" + getName() + (this == INBOX ? "/" + memberIndex : "");
    }

    /** The JSON fields which state that no entry from nextCursor on is dated before watermarkMillis. */
    public Map<String, Long> createWatermarkFields(long watermarkMillis, long nextCursor) {
        Map<String, Long> fields = new LinkedHashMap<>();
        fields.put("watermark", watermarkMillis);
        fields.put(getNextCursorName(), nextCursor);
        return fields;
    }
}
