package org.nauset.validator.monitoring;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.validator.peer.ConnectionLimiter;
import org.nauset.validator.peer.SocketTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves /metrics and the health checks over plain HTTP, one request per connection. No thread waits for a client. */
public final class MonitoringServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MonitoringServer.class);
    private static final int MAX_CONNECTION_COUNT = 64;
    public static final int MAX_DESCRIPTOR_COUNT = ConnectionLimiter.computeMaxDescriptorCount(MAX_CONNECTION_COUNT);

    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(20);

    private static final String TEXT_TYPE = "text/plain; charset=utf-8";
    private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    /** The result of a health check; detail is the body of the response. */
    public record Health(boolean isHealthy, String detail) {}

    private final Supplier<String> metricsText;
    private final BiFunction<String, String, @Nullable Health> healthCheck;
    private final EventLoopGroup eventLoops;
    private final Channel listener;

    /** One per minute, because anyone can request a scrape. */
    private final RateLimiter warningLimiter = RateLimiter.create(1.0 / 60);

    /** Formats metrics, so that scrapes do not delay probes. A request that its full queue discards times out. */
    private final ExecutorService scrapeExecutor;

    /** @throws ConfigException if address cannot be bound */
    public MonitoringServer(
            NetworkAddress address,
            Supplier<String> metricsText,
            BiFunction<String, String, @Nullable Health> healthCheck,
            ThreadFactory threadFactory) {
        this.metricsText = metricsText;
        this.healthCheck = healthCheck;
        eventLoops = SocketTransport.createEventLoops(1, threadFactory);
        scrapeExecutor = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_CONNECTION_COUNT),
                threadFactory,
                new ThreadPoolExecutor.DiscardOldestPolicy());
        try {
            listener = SocketTransport.bindAddress(
                    "metrics_listen_address",
                    address,
                    eventLoops,
                    new ConnectionLimiter(MAX_CONNECTION_COUNT, CONNECTION_TIMEOUT),
                    this::configureChannel);
        } catch (ConfigException exception) {
            SocketTransport.stopEventLoops(eventLoops);
            throw exception;
        }
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        MoreExecutors.shutdownAndAwaitTermination(scrapeExecutor, Duration.ofSeconds(1));
        SocketTransport.stopEventLoops(eventLoops);
    }

    private void configureChannel(Channel channel) {
        // A client such as nc closes its output before it reads the response.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler());
    }

    private void answerRequest(Channel channel, HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            sendText(channel, HttpResponseStatus.BAD_REQUEST, TEXT_TYPE, "expected an HTTP/1.1 request\n");
        } else if (!request.method().equals(HttpMethod.GET)) {
            sendText(channel, HttpResponseStatus.METHOD_NOT_ALLOWED, TEXT_TYPE, "expected GET\n");
        } else {
            URI uri = URI.create(request.uri());
            String path = Objects.toString(uri.getPath());
            Health health = healthCheck.apply(path, Objects.toString(uri.getRawQuery(), ""));
            if (health != null) {
                sendHealth(channel, health);
            } else if (path.equals("/metrics")) {
                scrapeExecutor.execute(() -> sendMetrics(channel));
            } else {
                sendText(
                        channel,
                        HttpResponseStatus.NOT_FOUND,
                        TEXT_TYPE,
                        "expected /metrics, /livez, /readyz, /maintenancez or /maintenancez?operation=restart\n");
            }
        }
    }

    /** An exception that left this thread would stop the validator. */
    private void sendMetrics(Channel channel) {
        try {
            sendText(channel, HttpResponseStatus.OK, METRICS_TYPE, metricsText.get());
        } catch (RuntimeException exception) {
            if (warningLimiter.tryAcquire()) {
                LOGGER.error("cannot format the metrics", exception);
            }
            sendText(
                    channel,
                    HttpResponseStatus.INTERNAL_SERVER_ERROR,
                    TEXT_TYPE,
                    "cannot format the metrics; the log has the cause\n");
        }
    }

    private static void sendHealth(Channel channel, Health health) {
        HttpResponseStatus status = health.isHealthy() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE;
        sendText(channel, status, TEXT_TYPE, health.detail() + "\n");
    }

    private static void sendText(Channel channel, HttpResponseStatus status, String contentType, String text) {
        byte[] body = text.getBytes(StandardCharsets.UTF_8);
        HttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.ALLOW, HttpMethod.GET)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
        private boolean hasRequest;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            if (!hasRequest) {
                hasRequest = true;
                answerRequest(context.channel(), request);
            }
        }

        /** A client's reset or malformed URI is not logged, because anyone could then fill the log. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            var _ = context.close();
        }
    }
}
