package org.nauset.http.gateway;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.nauset.gateway.DurableGateway;
import org.nauset.http.server.HttpRefusalException;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** Reads one request's payload in bounded memory. For one thread. */
final class RequestBody implements AutoCloseable {
    private final Request request;
    private final InputStream input;
    private final int maxPayloadBytes;
    private final Semaphore oversizedBodyPermits;
    private boolean hasPermit;
    private boolean isOversized;

    /** @param oversizedBodyPermits a body above maxPayloadBytes holds one until it is closed */
    RequestBody(Request request, int maxPayloadBytes, Semaphore oversizedBodyPermits) {
        this.request = request;
        input = Request.asInputStream(request);
        this.maxPayloadBytes = maxPayloadBytes;
        this.oversizedBodyPermits = oversizedBodyPermits;
    }

    Bytes readPayload() throws HttpRefusalException {
        checkCoding(HttpHeader.CONTENT_ENCODING, "identity");
        checkCoding(HttpHeader.TRANSFER_ENCODING, "chunked");
        if (request.getHeaders().contains(HttpHeader.CONTENT_RANGE)) {
            throw new HttpRefusalException(
                    HttpStatus.BAD_REQUEST_400, "the request has a Content-Range; expected the whole payload");
        }
        try {
            long maxLength = request.getLength() < 0 ? maxPayloadBytes : Math.min(maxPayloadBytes, request.getLength());
            byte[] start = input.readNBytes((int) maxLength + 1);
            return start.length <= maxPayloadBytes ? Bytes.wrap(start) : readOversizedPayload(start);
        } catch (IOException exception) {
            // A timeout is no fault of the request, and is short while the server is near its connection limit.
            throw new HttpRefusalException(
                    exception.getCause() instanceof TimeoutException
                            ? HttpStatus.SERVICE_UNAVAILABLE_503
                            : HttpStatus.BAD_REQUEST_400,
                    "the body is incomplete: " + exception.getMessage());
        }
    }

    /** For a limit that depends on the query. */
    void lowerLimit(Bytes payload, int maxBytes) {
        isOversized |= payload.getLength() > maxBytes;
    }

    boolean isOversized() {
        return isOversized;
    }

    @Override
    public void close() {
        if (hasPermit) {
            oversizedBodyPermits.release();
        }
    }

    private Bytes readOversizedPayload(byte[] start) throws HttpRefusalException, IOException {
        if (request.getLength() <= DurableGateway.PAYLOAD_BYTES_LIMIT) {
            if (!oversizedBodyPermits.tryAcquire()) {
                throw new HttpRefusalException(
                        HttpStatus.TOO_MANY_REQUESTS_429,
                        "too many concurrent bodies exceed max_payload_bytes=" + maxPayloadBytes);
            }
            hasPermit = true;
            isOversized = true;
            byte[] rest = input.readNBytes(DurableGateway.PAYLOAD_BYTES_LIMIT - start.length);
            if (input.read() < 0) {
                return new ByteWriter(start.length + rest.length)
                        .writeFixedBytes(Bytes.wrap(start))
                        .writeFixedBytes(Bytes.wrap(rest))
                        .toBytes();
            }
        }
        throw new HttpRefusalException(
                HttpStatus.PAYLOAD_TOO_LARGE_413, "the body exceeds max_payload_bytes=" + maxPayloadBytes);
    }

    /** The server decodes nothing but chunks, so any other coding would be ordered as it is. */
    private void checkCoding(HttpHeader header, String expectedCoding) throws HttpRefusalException {
        for (String coding : request.getHeaders().getCSV(header, /* keepQuotes= */ true)) {
            if (!coding.equalsIgnoreCase(expectedCoding)) {
                throw new HttpRefusalException(
                        HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
                        header.asString() + "=" + coding + "; expected none or " + expectedCoding);
            }
        }
    }
}
