package org.nauset.client.receipt;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.file.JsonDocuments;

/** The attributes of an entry as a JSON object, which has a field for each item that is present. */
public final class AttributeFields {
    record SessionFields(long number, Bytes nonce, long firstSequence, long usedSession) {}

    private AttributeFields() {}

    public static Map<String, Object> formatAttributes(Attributes attributes) {
        Map<String, Object> fields = new LinkedHashMap<>();
        if (!attributes.getRequestDigest().isEmpty()) {
            fields.put("request_digest", attributes.getRequestDigest());
        }
        if (!attributes.getRecipients().isEmpty()) {
            fields.put("recipients", attributes.getRecipients());
        }
        if (attributes.isSealed()) {
            fields.put("directory_version", attributes.getDirectoryVersion());
        }
        SessionStart start = attributes.getSessionStart();
        if (start != null) {
            Bytes nonce = new ByteWriter(Long.BYTES)
                    .writeLong(start.sessionId().nonce())
                    .toBytes();
            fields.put(
                    "session",
                    new SessionFields(start.sessionId().number(), nonce, start.firstSequence(), start.usedSession()));
        }
        return fields;
    }

    /** @throws MalformedException unless fields is the output of {@link #formatAttributes} */
    static Attributes parseAttributes(Map<String, Object> fields) {
        Attributes attributes = Attributes.NONE;
        for (Map.Entry<String, Object> field : fields.entrySet()) {
            try {
                attributes = addItem(attributes, field.getKey(), JsonDocuments.formatDocument(field.getValue(), false));
            } catch (IllegalArgumentException exception) {
                throw new MalformedException(
                        "invalid field .attributes." + field.getKey() + ": " + exception.getMessage());
            }
        }
        // An empty value encodes no item, so the receipt would not cover its field.
        int itemCount = formatAttributes(attributes).size();
        MalformedException.checkRange("attributeCount", fields.size(), itemCount, itemCount);
        return attributes;
    }

    private static Attributes addItem(Attributes attributes, String name, String json) {
        return switch (name) {
            case "request_digest" -> attributes.withRequestDigest(JsonDocuments.parseDocument(json, Bytes.class));
            case "recipients" -> addRecipients(attributes, List.of(JsonDocuments.parseDocument(json, Integer[].class)));
            case "directory_version" ->
                attributes.withDirectoryVersion(JsonDocuments.parseDocument(json, Integer.class));
            case "session" ->
                attributes.withSessionStart(parseSession(JsonDocuments.parseDocument(json, SessionFields.class)));
            default -> throw new IllegalArgumentException("no attribute has this name");
        };
    }

    private static Attributes addRecipients(Attributes attributes, List<Integer> memberIndexes) {
        Attributes extended = attributes.withRecipients(memberIndexes);
        if (!extended.getRecipients().equals(memberIndexes)) {
            throw new IllegalArgumentException("expected strictly ascending member indexes");
        }
        return extended;
    }

    private static SessionStart parseSession(SessionFields session) {
        SessionId sessionId = new SessionId(session.number(), ByteReader.decode(session.nonce(), ByteReader::readLong));
        return new SessionStart(sessionId, session.firstSequence(), session.usedSession());
    }
}
