package org.nauset.validator.api;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Charges the HTTP/2 streams of one connection that are open without a running call. No limit on calls covers them, and the
 * client decides when they close. Thread-safe.
 */
final class StreamMeter extends Http2ConnectionAdapter {
    /** gRPC answers invalid headers with a body that repeats up to 8 KiB of them, in a buffer of three times that size. */
    static final int REJECTED_STREAM_BYTES = 32 << 10;

    /** An estimate of gRPC's objects and of the headers that they retain. */
    static final int ENDED_CALL_BYTES = 8 << 10;

    /** A gateway's two calls, which it resets one round trip after their end. */
    static final int FREE_ENDED_CALL_COUNT = 2;

    private final BufferCharge charge;
    private final Executor eventLoop;
    /** The open streams that have reached no interceptor. */
    private final Set<Integer> rejectedStreamIds = new HashSet<>();

    private int newestStreamId;
    private int openStreamCount;
    private int runningCallCount;

    StreamMeter(BufferCharge charge, Executor eventLoop) {
        this.charge = charge;
        this.eventLoop = eventLoop;
    }

    /** A handler that must follow TLS. gRPC joins the pipeline at the end of the handshake, before the first plaintext. */
    ChannelHandler createInstaller() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                context.pipeline()
                        .get(Http2ConnectionHandler.class)
                        .connection()
                        .addListener(StreamMeter.this);
                context.pipeline().remove(this);
                context.fireChannelRead(message);
            }
        };
    }

    @Override
    public synchronized void onStreamActive(Http2Stream stream) {
        newestStreamId = stream.id();
        rejectedStreamIds.add(newestStreamId);
        openStreamCount++;
        // gRPC starts the call, if any, before this task runs.
        eventLoop.execute(this::updateCharge);
    }

    @Override
    public synchronized void onStreamClosed(Http2Stream stream) {
        rejectedStreamIds.remove(stream.id());
        openStreamCount--;
        updateCharge();
    }

    /** Must be called while gRPC starts the call. */
    synchronized void recordCall() {
        rejectedStreamIds.remove(newestStreamId);
        runningCallCount++;
        CallSession.runAtEndOfCall(this::recordEndOfCall);
    }

    private synchronized void recordEndOfCall() {
        runningCallCount--;
        updateCharge();
    }

    private synchronized void updateCharge() {
        long endedCallCount = (long) openStreamCount - rejectedStreamIds.size() - runningCallCount;
        charge.setAmount((long) rejectedStreamIds.size() * REJECTED_STREAM_BYTES
                + Math.max(0, endedCallCount - FREE_ENDED_CALL_COUNT) * ENDED_CALL_BYTES);
    }
}
