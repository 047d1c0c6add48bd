package org.nauset.http.server;

import java.nio.charset.StandardCharsets;
import org.eclipse.jetty.http.HttpStatus;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.JsonDocuments;

/** The status and body of one response. */
public record HttpReply(int statusCode, String contentType, Bytes body) {
    record ErrorBody(String error, String message) {}

    public static HttpReply createJson(int statusCode, Object document) {
        return new HttpReply(
                statusCode,
                "application/json",
                new ByteWriter(2048)
                        .writeFixedBytes(Bytes.wrap(JsonDocuments.encodeDocument(document)))
                        .writeUnsignedByte('\n')
                        .toBytes());
    }

    static HttpReply createText(int statusCode, String contentType, String text) {
        return new HttpReply(statusCode, contentType, Bytes.wrap(text.getBytes(StandardCharsets.UTF_8)));
    }

    public static HttpReply createError(int statusCode, String message) {
        String error = switch (statusCode) {
            case HttpStatus.UNAUTHORIZED_401 -> "unauthorized";
            case HttpStatus.NOT_FOUND_404 -> "not_found";
            case HttpStatus.CONFLICT_409 -> "conflict";
            case HttpStatus.GONE_410 -> "pruned";
            case HttpStatus.UNPROCESSABLE_ENTITY_422 -> "ambiguous";
            case HttpStatus.TOO_MANY_REQUESTS_429 -> "overloaded";
            default -> HttpStatus.isClientError(statusCode) ? "malformed" : "unavailable";
        };
        return createJson(statusCode, new ErrorBody(error, message));
    }
}
