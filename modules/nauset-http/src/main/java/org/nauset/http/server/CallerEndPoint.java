package org.nauset.http.server;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritePendingException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Scheduler;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * One caller's connection. With a permit it is persistent, and stays so under any load, because a new connection costs more than a
 * request. Without one it serves a single request. Thread-safe.
 *
 * <pre>
 * IDLE -> SERVING -> IDLE   a request and its response
 * IDLE -> REFUSED           the idle timeout. A request may be in transit, so the connection ends with status 503
 * </pre>
 */
final class CallerEndPoint extends SocketChannelEndPoint {
    /** Above the longest wait of a request. */
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    /** Without a permit, and after the refusal. Connections that send nothing must not exclude other callers and the probes. */
    private static final Duration SHORT_IDLE_TIMEOUT = Duration.ofSeconds(2);

    /** For a handshake and a first request. Afterwards, single bytes keep only an authenticated caller's connection open. */
    private static final long MAX_GRACE_MILLIS = 10_000;

    private static final int GRACE_IDLE_TIMEOUT_COUNT = 5;

    private static final Bytes IDLE_REFUSAL = formatIdleRefusal();

    private enum State {
        IDLE,
        SERVING,
        REFUSED
    }

    private final long openNanos = System.nanoTime();
    private volatile boolean isAuthenticated;
    private final Semaphore persistencePermits;

    private final CompletableFuture<Void> refusalResult = new CompletableFuture<>();

    // Both are guarded by this, which is never held during a call that takes one of Jetty's locks.
    private State state = State.IDLE;
    private boolean hasPermit;

    CallerEndPoint(
            SocketChannel channel,
            ManagedSelector selector,
            SelectionKey key,
            Scheduler scheduler,
            Semaphore persistencePermits) {
        super(channel, selector, key, scheduler);
        this.persistencePermits = persistencePermits;
    }

    static CallerEndPoint getEndPoint(Request request) {
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        return (CallerEndPoint) (endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
    }

    /** Returns whether the connection is persistent, and sets its idle timeout accordingly. */
    boolean tryMakePersistent() {
        boolean isPersistent = tryAcquirePermit();
        setIdleTimeout((isPersistent ? IDLE_TIMEOUT : SHORT_IDLE_TIMEOUT).toMillis());
        return isPersistent;
    }

    /** Returns false if the refusal answers the request, which the caller then passes to {@link #discardRequest}. */
    synchronized boolean tryBeginRequest() {
        super.notIdle();
        state = state == State.REFUSED ? state : State.SERVING;
        return state == State.SERVING;
    }

    synchronized void endRequest() {
        super.notIdle();
        state = State.IDLE;
    }

    void discardRequest(Request request, Callback callback) {
        var _ = refusalResult
                .thenCompose(done -> BodyReader.readBody(request, content -> {}))
                .whenComplete((done, failure) -> callback.failed(new Request.Handler.AbortException(failure)));
    }

    void markAuthenticated() {
        isAuthenticated = true;
    }

    /** Jetty calls it for every read and write. */
    @Override
    public void notIdle() {
        long graceMillis = Math.min(MAX_GRACE_MILLIS, GRACE_IDLE_TIMEOUT_COUNT * getIdleTimeout());
        if (isAuthenticated || System.nanoTime() - openNanos < TimeUnit.MILLISECONDS.toNanos(graceMillis)) {
            super.notIdle();
        }
    }

    @Override
    public void onOpen() {
        tryMakePersistent();
        super.onOpen();
    }

    @Override
    public void onClose(Throwable cause) {
        synchronized (this) {
            persistencePermits.release(hasPermit ? 1 : 0);
            hasPermit = false;
        }
        super.onClose(cause);
    }

    @Override
    protected void onIdleExpired(TimeoutException timeout) {
        // Unread bytes wait for the server, unless the caller has blocked a write.
        if (!getWriteFlusher().isPending() && !isOutputShutdown() && hasUnreadBytes()) {
            return;
        }
        State previousState;
        synchronized (this) {
            previousState = state;
            state = state == State.IDLE ? State.REFUSED : state;
        }
        switch (previousState) {
            case IDLE -> sendRefusal();
            case SERVING -> super.onIdleExpired(timeout);
            case REFUSED -> close(timeout);
        }
    }

    private synchronized boolean tryAcquirePermit() {
        hasPermit = hasPermit || (isOpen() && persistencePermits.tryAcquire());
        return hasPermit;
    }

    /** The input stays open for a while, because a reset could discard the refusal before the caller has read it. */
    private void sendRefusal() {
        // Otherwise the shorter timeout would expire at once.
        super.notIdle();
        setIdleTimeout(SHORT_IDLE_TIMEOUT.toMillis());
        EndPoint httpEndPoint = getConnection() instanceof SslConnection tls ? tls.getSslEndPoint() : this;
        var _ = refusalResult.whenComplete((done, failure) -> {
            if (failure == null) {
                httpEndPoint.shutdownOutput();
            } else {
                close(failure);
            }
        });
        try {
            // It fails if the last response has ended the output.
            httpEndPoint.write(Callback.from(refusalResult), IDLE_REFUSAL.toByteBuffer());
        } catch (WritePendingException exception) {
            // The caller does not read the response to a request that the parser has rejected.
            refusalResult.completeExceptionally(exception);
        }
    }

    private boolean hasUnreadBytes() {
        try {
            return getChannel().socket().getInputStream().available() > 0;
        } catch (IOException exception) {
            return false;
        }
    }

    /** Jetty has no response without a request. */
    private static Bytes formatIdleRefusal() {
        HttpReply reply = HttpReply.createError(
                HttpStatus.SERVICE_UNAVAILABLE_503,
                "the connection has reached its idle timeout; repeat the request on a new one");
        String head = """
                HTTP/1.1 503 Service Unavailable\r
                Content-Type: %s\r
                Content-Length: %s\r
                Cache-Control: no-store\r
                Retry-After: 1\r
                Connection: close\r
                \r
                """.formatted(reply.contentType(), reply.body().getLength());
        return new ByteWriter()
                .writeFixedBytes(Bytes.wrap(head.getBytes(StandardCharsets.US_ASCII)))
                .writeFixedBytes(reply.body())
                .toBytes();
    }
}
