package org.nauset.validator.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.tls.ValidatorTrustManager;

/**
 * One TLS connection, from the handshake to its close. After the TLS handshake the dialer sends a {@link Hello}; the
 * other end answers with its own only if its link adopts the connection. Runs on the channel's event loop, except where
 * a method says otherwise.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close surfaces as channelInactive.
final class PeerConnection extends ChannelInboundHandlerAdapter {
    static final long TICK_MILLIS = 600;
    /** For each round trip of a handshake, with slack for a cold process that has one with every peer at once. */
    static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

    /** 3 s, which covers three retransmissions at a 300 ms round trip. Ticks stop while this process is frozen. */
    private static final int MIN_SILENCE_TIMEOUT_TICKS = 5;
    /** TCP sends one window per round trip, and repeats a lost segment after up to three. */
    private static final int SILENCE_TIMEOUT_ROUND_TRIPS = 3;
    /** One minute. Releases the buffer of a frame that never completes. */
    private static final int MAX_PARTIAL_FRAME_TICKS = 100;
    /** Shorter pauses would cost a wake-up per frame. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** SslHandler buffers all input while a handshake task waits. Holds a handshake and two full socket reads. */
    private static final int MAX_HANDSHAKE_BYTES = 160 << 10;

    /** The state of a connection that a link has adopted. */
    private record Session(PeerLink link, FrameWriter writer) {}

    private static final String NO_COMMON_VERSION =
            "no common peer version; every validator must run release 0.3.0 or later";

    private final ConnectionContext context;
    /** Null if the peer dialed. */
    private final @Nullable PeerLink dialingLink;

    private final IntConsumer onEstablished;
    private final FrameReader reader = new FrameReader(this::getMaxFrameBytes, this::getMaxSkippedFrameBytes);
    private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
    private volatile @Nullable Channel channel;
    private @Nullable Session session;
    private @Nullable Future<?> handshakeTimer;
    private long roundTripMillis;
    private long attachedNanos;
    private long silentTickCount;
    private int partialFrameTickCount;
    private long tickCount;
    private boolean hasSentHello;
    private boolean hasNewInput;
    private boolean isResumeScheduled;

    PeerConnection(ConnectionContext context, @Nullable PeerLink dialingLink, IntConsumer onEstablished) {
        this.context = context;
        this.dialingLink = dialingLink;
        this.onEstablished = onEstablished;
    }

    void attachChannel(Channel newChannel, SslHandler sslHandler) {
        channel = newChannel;
        attachedNanos = System.nanoTime();
        newChannel.pipeline().addLast(new SocketHandler(), sslHandler, this);
        if (closeReason.get() != null) {
            newChannel.close();
        }
    }

    boolean isDialed() {
        return dialingLink != null;
    }

    /** Valid after the TLS handshake. */
    PeerVersion getPeerVersion() {
        return PeerTls.getNegotiatedVersion(getChannel().pipeline().get(SslHandler.class));
    }

    /** At the last tick, and 0 before the first. */
    long getRoundTripMillis() {
        return roundTripMillis;
    }

    /** The ticks since it was established. */
    long getTickCount() {
        return tickCount;
    }

    boolean isEstablished() {
        return session != null;
    }

    /** Thread-safe, once a link has adopted this connection. */
    EventLoop getEventLoop() {
        return getChannel().eventLoop();
    }

    /** Thread-safe. The first reason is the one reported. */
    void closeConnection(String reason) {
        Channel current = closeReason.compareAndSet(null, reason) ? channel : null;
        if (current != null) {
            SocketTransport.closeSocket(current);
        }
    }

    /** Thread-safe. */
    void requestReadUpdate() {
        SocketTransport.executeTask(getChannel(), this::updateReading);
    }

    /** Reports the end of the connection, or of the attempt to dial it, to its link. */
    void reportClosed(String defaultReason) {
        closeReason.compareAndSet(null, defaultReason);
        PeerLink link = findLink();
        if (link != null) {
            // In TLS 1.3 the dialer's handshake succeeds before the peer checks its certificate.
            String hint = hasSentHello && session == null
                    ? "; the peer's certificate is valid, so the peer may be refusing this validator's key as replaced, removed, muted or not yet approved"
                    : "";
            link.handleConnectionClosed(this, closeReason.get() + hint);
        }
    }

    void writeQueuedFrames() {
        if (session != null && closeReason.get() == null) {
            session.writer().writeQueuedFrames();
        }
    }

    static long computeMaxSilentTicks(long roundTripMillis) {
        return Math.max(
                MIN_SILENCE_TIMEOUT_TICKS,
                SILENCE_TIMEOUT_ROUND_TRIPS * Math.min(roundTripMillis, HANDSHAKE_TIMEOUT.toMillis()) / TICK_MILLIS);
    }

    void handleTick() {
        if (session == null) {
            return;
        }
        tickCount++;
        long maxSilentTicks = computeMaxSilentTicks(roundTripMillis);
        if (getChannel().config().isAutoRead() && ++silentTickCount > maxSilentTicks) {
            // A reset frees the kernel's send buffer at once.
            getChannel().config().setOption(ChannelOption.SO_LINGER, 0);
            closeConnection("nothing was received for timeoutMillis=" + maxSilentTicks * TICK_MILLIS);
        } else if (reader.hasPartialFrame() && ++partialFrameTickCount > MAX_PARTIAL_FRAME_TICKS) {
            closeConnection("a frame was incomplete for timeoutMillis=" + MAX_PARTIAL_FRAME_TICKS * TICK_MILLIS);
        } else if (getChannel().isActive()) {
            roundTripMillis = SocketTransport.readRoundTripMillis(getChannel());
            session.writer().writeHeartbeatIfIdle();
        }
    }

    /** An accepted connection has the timer of its {@link ConnectionLimiter}. */
    @Override
    public void channelActive(ChannelHandlerContext handlerContext) {
        if (dialingLink != null) {
            restartHandshakeTimer();
        }
        handlerContext.fireChannelActive();
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) {
        cancelHandshakeTimer();
        handlerContext.fireChannelInactive();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
        if (dialingLink != null && event instanceof SslHandshakeCompletionEvent result && result.isSuccess()) {
            int peerIndex = getAuthenticatedIndex();
            if (getPeerVersion() == PeerVersion.NOT_CONNECTED) {
                reportViolation(NO_COMMON_VERSION);
            } else if (peerIndex == dialingLink.peerIndex) {
                writeHello(dialingLink.lane);
                restartHandshakeTimer();
            } else {
                reportViolation("the address belongs to validatorIndex=" + peerIndex);
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            Bytes frame;
            while (closeReason.get() == null && (frame = reader.readFrame(input)) != null) {
                if (session == null) {
                    handleHello(Hello.decode(frame, context.clusterId()));
                } else {
                    handleFrame(session.link(), frame);
                }
            }
        } catch (RuntimeException exception) {
            // Whatever a peer's bytes cause, they close only this connection.
            // Plaintext arrives only after the TLS handshake, so even a bad Hello has an authenticated sender.
            PeerLink link =
                    findLink() != null ? findLink() : context.links().findLink(getAuthenticatedIndex(), Lane.LIVE);
            String reason = "malformed frame: "
                    + (exception instanceof MalformedException ? exception.getMessage() : exception);
            if (link != null) {
                link.statistics.malformedFrameCount.increment();
                link.logViolation(reason);
            }
            closeConnection(reason);
        } finally {
            input.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext handlerContext) {
        if (hasNewInput) {
            hasNewInput = false;
            context.onInput().run();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable exception) {
        Throwable cause = exception instanceof DecoderException && exception.getCause() != null
                ? exception.getCause()
                : exception;
        if (cause instanceof Error) {
            context.onFailure().accept(cause);
        } else if (cause.getCause() instanceof CertificateException) {
            reportViolation(String.valueOf(cause.getCause().getMessage()));
        }
        closeConnection(cause.toString());
    }

    private void handleHello(Hello hello) {
        PeerLink link =
                dialingLink != null ? dialingLink : context.links().findLink(getAuthenticatedIndex(), hello.lane());
        if (link != null && getPeerVersion() == PeerVersion.NOT_CONNECTED) {
            link.logViolation(NO_COMMON_VERSION);
            closeConnection(NO_COMMON_VERSION);
            return;
        }
        if (link == null || link.lane != hello.lane() || !link.adoptConnection(this, getCertificate())) {
            Bytes refusalFrame = link == null ? null : link.refusalFrame;
            if (refusalFrame != null && dialingLink == null) {
                writeHello(hello.lane());
                getChannel().writeAndFlush(FrameWriter.encodeFrame(refusalFrame));
            }
            closeConnection("the link did not adopt the connection");
            return;
        }
        session = new Session(
                link, new FrameWriter(getChannel(), link.sendQueue, link.statistics, () -> closeReason.get() == null));
        hasNewInput = true;
        cancelHandshakeTimer();
        onEstablished.accept(link.peerIndex);
        if (dialingLink == null) {
            writeHello(link.lane);
            // The dialer sends nothing until this Hello arrives. The handshake has taken at least that round trip.
            silentTickCount = -TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - attachedNanos) / TICK_MILLIS;
        }
        writeQueuedFrames();
        updateReading();
    }

    private void handleFrame(PeerLink link, Bytes frame) {
        consumeTokens(link, link.frameLimit, 1);
        partialFrameTickCount = 0;
        if (frame.isEmpty() || (link.lane == Lane.BULK && !link.openRequests.acceptFrame(frame))) {
            return;
        }
        VerifiedMessage message = context.frameVerifier().apply(frame);
        if (Lane.getForMessage(message.getMessage()) != link.lane) {
            throw new MalformedException("messageType=%s is not allowed on lane=%s"
                    .formatted(message.getMessage().getType(), link.lane));
        }
        if (message.getMessage() instanceof BlockRequest request) {
            link.recordRequest(this, request.requestId());
        } else if (message.getMessage() instanceof SnapshotRequest request) {
            link.recordRequest(this, request.requestId());
        }
        link.inboxQueue.addMessage(message, frame.getLength());
        link.peerEpoch = Math.max(link.peerEpoch, message.getEpoch());
        hasNewInput = true;
        if (link.inboxQueue.isFull()) {
            updateReading();
        }
    }

    private void consumeTokens(PeerLink link, RateLimit limit, long tokenCount) {
        long pauseNanos = limit.consumeTokens(tokenCount, System.nanoTime());
        if (pauseNanos > 0) {
            if (getChannel().config().isAutoRead()) {
                link.statistics.throttleCount.increment();
            }
            link.pauseReading(Math.max(MIN_PAUSE_NANOS, pauseNanos));
            updateReading();
        }
    }

    /** Reads only while the rate limits allow it and the inbox has space; TCP passes the pause on to the peer. */
    private void updateReading() {
        if (session == null || closeReason.get() != null) {
            return;
        }
        long pauseNanos = session.link().getRemainingPauseNanos();
        getChannel()
                .config()
                .setAutoRead(pauseNanos == 0 && !session.link().inboxQueue.isFull());
        if (pauseNanos > 0 && !isResumeScheduled) {
            isResumeScheduled = true;
            getEventLoop()
                    .schedule(
                            () -> {
                                isResumeScheduled = false;
                                updateReading();
                            },
                            pauseNanos,
                            TimeUnit.NANOSECONDS);
        }
    }

    private void restartHandshakeTimer() {
        cancelHandshakeTimer();
        handshakeTimer = getEventLoop()
                .schedule(
                        () -> closeConnection("the handshake exceeded timeoutMillis=" + HANDSHAKE_TIMEOUT.toMillis()),
                        HANDSHAKE_TIMEOUT.toMillis(),
                        TimeUnit.MILLISECONDS);
    }

    private void cancelHandshakeTimer() {
        if (handshakeTimer != null) {
            handshakeTimer.cancel(false);
        }
    }

    private void writeHello(Lane lane) {
        hasSentHello = true;
        getChannel().writeAndFlush(FrameWriter.encodeFrame(new Hello(context.clusterId(), lane).encode()));
    }

    private void reportViolation(String reason) {
        PeerLink link = findLink();
        if (link != null) {
            link.logViolation(reason);
        }
        closeConnection(reason);
    }

    private @Nullable PeerLink findLink() {
        return session != null ? session.link() : dialingLink;
    }

    private int getMaxFrameBytes() {
        return session != null ? session.link().getMaxFrameBytes() : Hello.MAX_FRAME_BYTES;
    }

    private int getMaxSkippedFrameBytes() {
        return session != null ? session.link().getMaxSkippedFrameBytes() : 0;
    }

    private int getAuthenticatedIndex() {
        return ValidatorTrustManager.getValidatorIndex(getCertificate());
    }

    private X509Certificate getCertificate() {
        SslHandler sslHandler = getChannel().pipeline().get(SslHandler.class);
        try {
            return (X509Certificate) sslHandler.engine().getSession().getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private Channel getChannel() {
        return Objects.requireNonNull(channel);
    }

    /** Precedes SslHandler, so that it counts the bytes of incomplete, empty and padded TLS records too. */
    private final class SocketHandler extends ChannelDuplexHandler {
        private int handshakeBytes;

        @Override
        public void channelRead(ChannelHandlerContext handlerContext, Object message) {
            silentTickCount = 0;
            int receivedBytes = ((ByteBuf) message).readableBytes();
            if (session != null) {
                session.link().statistics.receivedBytes.add(receivedBytes);
                session.link().receivedBytes.add(receivedBytes);
                consumeTokens(session.link(), session.link().byteLimit, receivedBytes);
            } else if ((handshakeBytes += receivedBytes) > MAX_HANDSHAKE_BYTES) {
                closeConnection("the handshake exceeded maxBytes=" + MAX_HANDSHAKE_BYTES);
            }
            handlerContext.fireChannelRead(message);
        }

        /** SslHandler asks for the rest of an incomplete record even while reading is paused. */
        @Override
        public void read(ChannelHandlerContext handlerContext) {
            if (handlerContext.channel().config().isAutoRead()) {
                handlerContext.read();
            }
        }
    }
}
