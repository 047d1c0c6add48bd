package org.nauset.http.gateway;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;
import org.nauset.gateway.DurableGateway;
import org.nauset.http.server.BodyReader;
import org.nauset.http.server.HttpRefusalException;
import org.nauset.http.server.ServiceHandler;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** Reads one request's payload in bounded memory. For one thread at a time. */
final class RequestBody implements AutoCloseable {
    private final Request request;
    private final int maxPayloadBytes;
    private final Semaphore oversizedBodyPermits;
    private final BodyBudget.Reservation reservation;
    /** Another thread replaces it when it evicts this body, which is then refused. */
    private volatile ByteWriter payload = new ByteWriter(0);

    private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);
    private boolean hasPermit;
    private boolean isOversized;

    /**
     * @param oversizedBodyPermits a body above maxPayloadBytes holds one until it is closed
     * @param budget a complete body holds its size until it is closed and its submission has ended
     */
    RequestBody(Request request, int maxPayloadBytes, Semaphore oversizedBodyPermits, BodyBudget budget) {
        this.request = request;
        this.maxPayloadBytes = maxPayloadBytes;
        this.oversizedBodyPermits = oversizedBodyPermits;
        reservation = budget.createReservation(() -> payload = new ByteWriter(0));
    }

    /** Throws an HttpRefusalException, or fails with one. */
    CompletableFuture<Bytes> readPayload() {
        checkCoding(HttpHeader.CONTENT_ENCODING, "identity");
        checkCoding(HttpHeader.TRANSFER_ENCODING, "chunked");
        if (request.getHeaders().contains(HttpHeader.CONTENT_RANGE)) {
            throw new HttpRefusalException(
                    HttpStatus.BAD_REQUEST_400, "the request has a Content-Range; expected the whole payload");
        }
        return BodyReader.readBody(request, this::addChunk).handle((done, failure) -> {
            if (failure == null) {
                reservation.endTransfer();
                return payload.toBytes();
            } else if (failure instanceof HttpRefusalException refusal) {
                throw refusal;
            }
            // A timeout is no fault of the request, and is short while the server is near its connection limit.
            throw new HttpRefusalException(
                    failure instanceof TimeoutException
                            ? HttpStatus.SERVICE_UNAVAILABLE_503
                            : HttpStatus.BAD_REQUEST_400,
                    "the body is incomplete: " + failure.getMessage());
        });
    }

    /** For a limit that depends on the query. */
    void lowerLimit(int maxBytes) {
        isOversized |= payload.getLength() > maxBytes;
    }

    /** The journal's queue keeps the payload until then, also after the request's timeout. */
    void holdBytesUntil(CompletableFuture<?> submission) {
        this.submission = submission;
    }

    boolean isOversized() {
        return isOversized;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The request has already been answered.
    public void close() {
        submission.whenComplete((_, _) -> reservation.releaseBytes());
        if (hasPermit) {
            oversizedBodyPermits.release();
        }
    }

    private void addChunk(ByteBuffer content) {
        ServiceHandler.checkCredentials(request);
        long sizeBytes = payload.getLength() + (long) content.remaining();
        if (Math.max(sizeBytes, request.getLength()) > DurableGateway.PAYLOAD_BYTES_LIMIT) {
            throw new HttpRefusalException(
                    HttpStatus.PAYLOAD_TOO_LARGE_413, "the body exceeds max_payload_bytes=" + maxPayloadBytes);
        }
        if (sizeBytes > maxPayloadBytes && !hasPermit) {
            if (!oversizedBodyPermits.tryAcquire()) {
                throw new HttpRefusalException(
                        HttpStatus.TOO_MANY_REQUESTS_429,
                        "too many concurrent bodies exceed max_payload_bytes=" + maxPayloadBytes);
            }
            hasPermit = true;
            isOversized = true;
        }
        int reservedBytes = (int) Math.max(sizeBytes, request.getLength());
        reservation.reserveBytes((int) sizeBytes, reservedBytes);
        if (sizeBytes == content.remaining()) {
            payload = new ByteWriter(reservedBytes);
        }
        payload.writeFixedBytes(Bytes.wrap(BufferUtil.toArray(content)));
    }

    /** The server decodes nothing but chunks, so any other coding would be ordered as it is. */
    private void checkCoding(HttpHeader header, String expectedCoding) {
        for (String coding : request.getHeaders().getCSV(header, /* keepQuotes= */ true)) {
            if (!coding.equalsIgnoreCase(expectedCoding)) {
                throw new HttpRefusalException(
                        HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
                        header.asString() + "=" + coding + "; expected none or " + expectedCoding);
            }
        }
    }
}
