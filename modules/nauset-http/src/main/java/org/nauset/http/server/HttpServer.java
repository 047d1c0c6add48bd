package org.nauset.http.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;

/** The HTTP/1.1 listener. A non-blocking handler runs on the selector threads, so a waiting request holds no thread. */
public final class HttpServer implements AutoCloseable {
    /**
     * Eight ninths of them, 16,384, are persistent. A waiting request occupies its connection, so they suffice for 20,000 requests
     * per second with a latency of 0.8 s. The others serve one request each, so that further callers and the probes get an answer.
     */
    public static final int MAX_CONNECTION_COUNT = 18_432;

    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);
    private static final String CROWDED_ATTRIBUTE = "nauset.is_crowded";
    private static final String CERTIFICATE_ATTRIBUTE = "nauset.certificate";

    private final Server server;
    private final ServerConnector connector;
    private final @Nullable ServerCertificate certificate;
    private final String url;
    /** Above this count, a request on a connection that is not persistent does not wait, so the remaining ones are soon free. */
    private final int crowdedConnectionCount;

    /** Binds address. Connections wait until {@link #startServing}. */
    public HttpServer(NetworkAddress address, @Nullable ServerCertificate certificate, int maxConnectionCount)
            throws IOException {
        this.certificate = certificate;
        int maxPersistentCount = maxConnectionCount * 8 / 9;
        crowdedConnectionCount = (maxPersistentCount + maxConnectionCount) / 2;
        InetSocketAddress resolved = address.resolveAddress();
        if (resolved.isUnresolved()) {
            throw new ConfigException("listen=" + address + ": the host is unknown");
        }
        if (certificate == null && !resolved.getAddress().isLoopbackAddress()) {
            throw new ConfigException("listen=" + address
                    + " is not a loopback address, so it needs TLS; expected --tls-certificate and --tls-key");
        }
        QueuedThreadPool threads = new QueuedThreadPool();
        threads.setName("nauset-http");
        threads.setReservedThreads(0);
        threads.setVirtualThreadsExecutor(Thread::startVirtualThread);
        server = new Server(threads);
        // A server whose handler may change assumes that it blocks.
        server.setDynamic(false);
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // A load balancer's probe names no host of the certificate.
        http.addCustomizer(new SecureRequestCustomizer(false));
        // Each connection would otherwise keep a header cache of about 100 KB.
        http.setHeaderCacheSize(0);
        NetworkConnectionLimit connectionLimit = new NetworkConnectionLimit(maxConnectionCount, server);
        connector = new LimitedConnector(
                server,
                certificate == null ? null : certificate.getTlsFactory(),
                new HttpConnectionFactory(http),
                connectionLimit,
                maxPersistentCount);
        connector.setHost(resolved.getAddress().getHostAddress());
        connector.setPort(address.port());
        connector.setIdleTimeout(CallerEndPoint.IDLE_TIMEOUT.toMillis());
        connector.setAcceptQueueSize(maxConnectionCount);
        server.addConnector(connector);
        server.addBean(connectionLimit);
        try {
            connector.open();
        } catch (IOException exception) {
            throw new ConfigException(
                    "cannot bind listen=" + address, Objects.requireNonNullElse(exception.getCause(), exception));
        }
        url = (certificate == null ? "http://" : "https://")
                + new NetworkAddress(address.host(), connector.getLocalPort());
    }

    public void startServing(Handler handler) throws Exception {
        server.setHandler(new Handler.Wrapper(handler) {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws Exception {
                // A request that waits for its outcome is not idle.
                request.addIdleTimeoutListener(timeout -> false);
                CallerEndPoint endPoint = CallerEndPoint.getEndPoint(request);
                if (!endPoint.tryBeginRequest()) {
                    endPoint.discardRequest(request, callback);
                    return true;
                }
                Request.addCompletionListener(request, failure -> endPoint.endRequest());
                if (!endPoint.tryMakePersistent()) {
                    response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
                    if (connector.getConnectedEndPoints().size() > crowdedConnectionCount) {
                        request.setAttribute(CROWDED_ATTRIBUTE, true);
                    }
                }
                if (certificate != null) {
                    request.setAttribute(CERTIFICATE_ATTRIBUTE, certificate);
                }
                return super.handle(request, response, callback);
            }
        });
        server.setErrorHandler(ServiceHandler::handleProtocolError);
        server.start();
    }

    /** Follows the files of the certificates and of token until termination completes, and throws its failure or the certificate's expiry. */
    public void waitForTermination(Future<?> termination, BearerToken token) throws Exception {
        while (true) {
            try {
                termination.get(RELOAD_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                return;
            } catch (TimeoutException stillRunning) {
                reloadFiles(token);
            }
        }
    }

    void reloadFiles(BearerToken token) throws Exception {
        token.reloadFile(Instant.now());
        if (certificate != null) {
            certificate.reloadFiles(Instant.now());
        }
    }

    /** Returns why the request's client certificate is refused now, or null. */
    static @Nullable String findCertificateRefusal(Request request) {
        return request.getAttribute(CERTIFICATE_ATTRIBUTE) instanceof ServerCertificate certificate
                ? certificate.findRefusal(request)
                : null;
    }

    /** Whether the request must not wait, because waiting ones, which their callers may have abandoned, fill the connections. */
    static boolean isCrowded(Request request) {
        return request.getAttribute(CROWDED_ATTRIBUTE) != null;
    }

    public String getUrl() {
        return url;
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
        connector.close();
    }
}
