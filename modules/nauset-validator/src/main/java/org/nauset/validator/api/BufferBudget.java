package org.nauset.validator.api;

import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.NausetGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the bytes that gRPC buffers for the calls of one member: incomplete requests and unsent responses. gRPC limits
 * them only per call. The connection whose call exceeds the budget is closed, because an error status would wait behind
 * the unsent responses and release nothing. Register it both as a tracer factory and after {@link AccessInterceptor}.
 */
final class BufferBudget extends ServerStreamTracer.Factory implements ServerInterceptor {
    private static final Logger LOGGER = LoggerFactory.getLogger(BufferBudget.class);
    /** Per member, so that a client that reconnects in a loop neither fills the log nor hides another member's line. */
    private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final Context.Key<CallBuffers> CONTEXT_KEY = Context.key("nauset-call-buffers");

    private final long maxBytesPerMember;
    private final AtomicLongArray bufferedBytesByMember;
    // The monitor of this object guards these two fields.
    private final long[] nextLogNanosByMember;
    private long closedConnectionCount;

    BufferBudget(int memberCount, long maxBytesPerMember) {
        this.maxBytesPerMember = maxBytesPerMember;
        bufferedBytesByMember = new AtomicLongArray(memberCount);
        nextLogNanosByMember = new long[memberCount];
        Arrays.fill(nextLogNanosByMember, System.nanoTime());
    }

    long getBufferedBytes(int memberIndex) {
        return bufferedBytesByMember.get(memberIndex);
    }

    synchronized long getClosedConnectionCount() {
        return closedConnectionCount;
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
        return new CallBuffers();
    }

    @Override
    public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
            ServerCall<RequestT, ResponseT> call, Metadata headers, ServerCallHandler<RequestT, ResponseT> next) {
        CallBuffers buffers = Objects.requireNonNull(CONTEXT_KEY.get());
        MethodDescriptor<?, ?> method = call.getMethodDescriptor();
        buffers.attachCall(CallSession.getCurrent(), !method.getType().clientSendsOneMessage());
        if (method.getFullMethodName().equals(NausetGrpc.getReadEntriesMethod().getFullMethodName())) {
            // The limit on entry streams bounds their responses.
            return next.startCall(call, headers);
        }
        ServerCall<RequestT, ResponseT> countingCall = new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendMessage(ResponseT message) {
                super.sendMessage(message);
                buffers.updateResponseBytes(call);
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(countingCall, headers)) {
            @Override
            public void onReady() {
                buffers.updateResponseBytes(call);
                super.onReady();
            }
        };
    }

    private synchronized void recordClosedConnection(CallSession session, long memberBytes) {
        closedConnectionCount++;
        int memberIndex = session.caller().memberIndex();
        long nowNanos = System.nanoTime();
        if (nowNanos - nextLogNanosByMember[memberIndex] >= 0) {
            nextLogNanosByMember[memberIndex] = nowNanos + LOG_INTERVAL_NANOS;
            LOGGER.warn(
                    "Closing a connection of memberIndex={}, clientId={}: the member's calls hold bufferedBytes={};"
                            + " expected at most {}. Logged once a minute per member.",
                    memberIndex,
                    session.clientId(),
                    memberBytes,
                    maxBytesPerMember);
        }
    }

    /** The buffered bytes of one call. Its monitor guards all fields. */
    private final class CallBuffers extends ServerStreamTracer {
        /** Null before the call is authorized and after its stream has closed. */
        private @Nullable CallSession session;

        private boolean hasRequestStream;
        private long requestBytes;
        /** Sent since the call was last ready. */
        private long responseBytes;

        private boolean isStalled;
        private long chargedBytes;

        @Override
        public Context filterContext(Context context) {
            return context.withValue(CONTEXT_KEY, this);
        }

        synchronized void attachCall(CallSession newSession, boolean isRequestStream) {
            session = newSession;
            hasRequestStream = isRequestStream;
        }

        @Override
        public synchronized void inboundWireSize(long sizeBytes) {
            requestBytes += sizeBytes;
            updateCharge();
        }

        /** gRPC holds the request of any other call until the client half-closes it, so that stays charged. */
        @Override
        public synchronized void inboundMessageRead(int messageIndex, long wireBytes, long uncompressedBytes) {
            if (hasRequestStream) {
                requestBytes = 0;
                updateCharge();
            }
        }

        @Override
        public synchronized void outboundWireSize(long sizeBytes) {
            responseBytes += sizeBytes;
        }

        synchronized void updateResponseBytes(ServerCall<?, ?> call) {
            isStalled = !call.isReady();
            if (!isStalled) {
                responseBytes = 0;
            }
            updateCharge();
        }

        @Override
        public synchronized void streamClosed(Status status) {
            requestBytes = 0;
            isStalled = false;
            updateCharge();
            session = null;
        }

        private void updateCharge() {
            // A stalled Submit stream is not read, so the client can fill its flow-control window unobserved.
            long unreadBytes = hasRequestStream ? ApiLimits.FLOW_CONTROL_WINDOW_BYTES : 0;
            long addedBytes = requestBytes + (isStalled ? responseBytes + unreadBytes : 0) - chargedBytes;
            if (session == null || addedBytes == 0) {
                return;
            }
            chargedBytes += addedBytes;
            long memberBytes = bufferedBytesByMember.addAndGet(session.caller().memberIndex(), addedBytes);
            if (addedBytes > 0
                    && memberBytes > maxBytesPerMember
                    && session.connection().tryClose()) {
                recordClosedConnection(session, memberBytes);
            }
        }
    }
}
