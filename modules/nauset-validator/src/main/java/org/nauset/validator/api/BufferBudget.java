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
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.NausetObserverGrpc;
import org.nauset.validator.api.fairness.SharedResource.Allocation;

/**
 * Charges to each caller the bytes that gRPC buffers for its calls: incomplete requests and unsent responses. gRPC limits
 * them only per call. Register it both as a tracer factory and after {@link AccessInterceptor}.
 */
final class BufferBudget extends ServerStreamTracer.Factory implements ServerInterceptor {
    private static final Context.Key<CallBuffers> CONTEXT_KEY = Context.key("nauset-call-buffers");

    /** A connection that is being read writes its trailers in the same iteration of its event loop. */
    private static final long FAILURE_FLUSH_MILLIS = 100;

    /** A retained HTTP/2 frame costs its header, up to 256 bytes of padding and its buffer objects, however small its data. */
    static final int MIN_FRAME_BYTES = 512;

    private final ApiResources resources;

    BufferBudget(ApiResources resources) {
        this.resources = resources;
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
        CallSession session = CallSession.getCurrent();
        Allocation allocation =
                resources.tryAllocate(ResourceKind.BUFFERED_BYTES, session.account(), 0, session.connection());
        buffers.attachCall(Objects.requireNonNull(allocation), !method.getType().clientSendsOneMessage());
        if (!chargesResponses(method)) {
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

    /** The limit on entry streams bounds their responses, and a {@link SyncCall} charges its own. */
    static boolean chargesResponses(MethodDescriptor<?, ?> method) {
        String name = method.getFullMethodName();
        return !name.equals(NausetGrpc.getReadEntriesMethod().getFullMethodName())
                && !name.equals(NausetGrpc.getReadInboxMethod().getFullMethodName())
                && !name.equals(NausetObserverGrpc.getSynchronizeMethod().getFullMethodName());
    }

    /**
     * Charges the flow-control window of a failed call whose trailers remain unsent. Until they are written, gRPC keeps
     * what the client sends, and reports none of it. Must be called while gRPC starts the call.
     */
    static <RequestT, ResponseT> ServerCall<RequestT, ResponseT> chargeUnsentFailure(
            ServerCall<RequestT, ResponseT> call, ApiResources resources, ClientConnection connection) {
        CallBuffers buffers = Objects.requireNonNull(CONTEXT_KEY.get());
        return new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                super.close(status, trailers);
                if (!status.isOk()) {
                    connection.scheduleTask(() -> buffers.chargeWindow(resources, connection), FAILURE_FLUSH_MILLIS);
                }
            }
        };
    }

    /** The buffered bytes of one call. Its monitor guards all fields. */
    private static final class CallBuffers extends ServerStreamTracer {
        /** Null before the call is authorized. */
        private @Nullable Allocation allocation;

        private boolean hasRequestStream;
        private long requestBytes;
        private long requestFrameCount;
        /** Sent since the call was last ready. */
        private long responseBytes;

        private boolean isStalled;
        private long chargedBytes;
        private boolean hasUnsentFailure;
        private boolean isClosed;

        @Override
        public Context filterContext(Context context) {
            return context.withValue(CONTEXT_KEY, this);
        }

        synchronized void attachCall(Allocation newAllocation, boolean isRequestStream) {
            allocation = newAllocation;
            hasRequestStream = isRequestStream;
        }

        @Override
        public synchronized void inboundWireSize(long sizeBytes) {
            requestBytes += sizeBytes;
            requestFrameCount++;
            updateCharge();
        }

        /** gRPC holds the request of any other call until the client half-closes it, so that stays charged. */
        @Override
        public synchronized void inboundMessageRead(int messageIndex, long wireBytes, long uncompressedBytes) {
            if (hasRequestStream) {
                requestBytes = 0;
                requestFrameCount = 0;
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

        synchronized void chargeWindow(ApiResources resources, ClientConnection connection) {
            if (!isClosed) {
                if (allocation == null) {
                    allocation =
                            resources.tryAllocate(ResourceKind.BUFFERED_BYTES, connection.getAccount(), 0, connection);
                }
                hasUnsentFailure = true;
                updateCharge();
            }
        }

        @Override
        public synchronized void streamClosed(Status status) {
            isClosed = true;
            if (allocation != null) {
                allocation.release();
            }
        }

        private void updateCharge() {
            // A stalled Submit stream is not read, so the client can fill its flow-control window unobserved.
            long unreadBytes =
                    hasUnsentFailure || (isStalled && hasRequestStream) ? ApiLimits.FLOW_CONTROL_WINDOW_BYTES : 0;
            long bufferedBytes = Math.max(requestBytes, requestFrameCount * MIN_FRAME_BYTES)
                    + unreadBytes
                    + (isStalled ? responseBytes : 0);
            if (allocation != null && bufferedBytes != chargedBytes) {
                chargedBytes = bufferedBytes;
                allocation.setAmount(bufferedBytes);
            }
        }
    }
}
