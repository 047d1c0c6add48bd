package org.nauset.validator.api;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Charges the HTTP/2 streams of one connection that are open without a running call, or whose responses wait for flow
 * control. The client decides how long either lasts. Thread-safe.
 */
final class StreamMeter extends Http2ConnectionAdapter {
    /** gRPC answers invalid headers with a body that repeats up to 8 KiB of them, in a buffer of three times that size. */
    static final int REJECTED_STREAM_BYTES = 32 << 10;

    /** An estimate of gRPC's objects and of the headers that they retain. */
    static final int ENDED_CALL_BYTES = 8 << 10;

    /** A gateway's two calls, which it resets one round trip after their end. */
    static final int FREE_ENDED_CALL_COUNT = 2;

    /** gRPC reports none of the first 32 KiB of unsent responses, which as small messages retain about eight times that. */
    static final int BLOCKED_STREAM_BYTES = 256 << 10;

    private final BufferCharge charge;
    private final Executor eventLoop;
    /** The open streams that have reached no interceptor. */
    private final Set<Http2Stream> rejectedStreams = new HashSet<>();

    private final Set<Http2Stream> meteredStreams = new HashSet<>();
    private final Set<Http2Stream> blockedStreams = new HashSet<>();

    private @Nullable Http2Stream newestStream;
    private int openStreamCount;
    private int runningCallCount;

    StreamMeter(BufferCharge charge, Executor eventLoop) {
        this.charge = charge;
        this.eventLoop = eventLoop;
    }

    /** A handler that must follow TLS. gRPC joins the pipeline at the end of the handshake, before the first plaintext. */
    ChannelHandler createHandler() {
        return new ChannelDuplexHandler() {
            private @Nullable Http2Connection connection;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (connection == null) {
                    connection =
                            context.pipeline().get(Http2ConnectionHandler.class).connection();
                    connection.addListener(StreamMeter.this);
                }
                context.fireChannelRead(message);
            }

            @Override
            public void flush(ChannelHandlerContext context) {
                context.flush();
                if (connection != null) {
                    updateBlockedStreams(connection.remote().flowController());
                }
            }
        };
    }

    @Override
    public synchronized void onStreamActive(Http2Stream stream) {
        newestStream = stream;
        rejectedStreams.add(stream);
        openStreamCount++;
        // gRPC starts the call, if any, before this task runs.
        eventLoop.execute(this::updateCharge);
    }

    @Override
    public synchronized void onStreamClosed(Http2Stream stream) {
        rejectedStreams.remove(stream);
        meteredStreams.remove(stream);
        blockedStreams.remove(stream);
        openStreamCount--;
        updateCharge();
    }

    /** Must be called while gRPC starts the call. */
    synchronized void recordCall(boolean chargesResponses) {
        Http2Stream stream = Objects.requireNonNull(newestStream);
        rejectedStreams.remove(stream);
        if (chargesResponses) {
            meteredStreams.add(stream);
        }
        runningCallCount++;
        CallSession.runAtEndOfCall(this::recordEndOfCall);
    }

    private synchronized void recordEndOfCall() {
        runningCallCount--;
        updateCharge();
    }

    private synchronized void updateBlockedStreams(Http2RemoteFlowController flowController) {
        for (Http2Stream stream : meteredStreams) {
            if (flowController.hasFlowControlled(stream)) {
                blockedStreams.add(stream);
            } else {
                blockedStreams.remove(stream);
            }
        }
        updateCharge();
    }

    private synchronized void updateCharge() {
        long endedCallCount = (long) openStreamCount - rejectedStreams.size() - runningCallCount;
        charge.setAmount((long) rejectedStreams.size() * REJECTED_STREAM_BYTES
                + (long) blockedStreams.size() * BLOCKED_STREAM_BYTES
                + Math.max(0, endedCallCount - FREE_ENDED_CALL_COUNT) * ENDED_CALL_BYTES);
    }
}
