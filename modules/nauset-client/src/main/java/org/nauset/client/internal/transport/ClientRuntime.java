package org.nauset.client.internal.transport;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.EpochMetadata;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.api.VersionMetadata;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.tls.ValidatorTrustManager;

/** The threads and the TLS configuration of a process. It learns nothing about validators. Thread-safe. */
public final class ClientRuntime implements AutoCloseable {
    /** gRPC renews half of it at a time, which matches Linux's TCP send buffer. A fixed window also disables gRPC's bandwidth-probing pings. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    /** Together they sign and verify faster than the event loop of one gateway sends. They start on first use. */
    private static final int WORKER_THREAD_COUNT = 4;

    /** They only wait for a remote key. With 100 ms per signature, they still sign 160 full envelopes per second. */
    private static final int SIGNER_THREAD_COUNT = 16;

    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    private record TokenName(Caller caller, TokenAudience audience) {}

    private final Genesis genesis;
    private final SigningContext signingContext;
    private final Map<Integer, NetworkAddress> addressOverrides;
    private final @Nullable NetworkAddress proxyAddress;
    private final Map<ServerIdentity, SslContext> tlsContexts = new ConcurrentHashMap<>();
    private final EventLoopGroup eventLoops;
    private final ExecutorService handshakeExecutor;
    /** Separate from the handshakes, so that a mass failover delays no receipt. */
    private final ExecutorService pairingExecutor = createExecutor(2, "nauset-client-pairing");

    private final ExecutorService workerExecutor = createExecutor(WORKER_THREAD_COUNT, "nauset-client-worker");
    private final ExecutorService signerExecutor = createExecutor(SIGNER_THREAD_COUNT, "nauset-client-signer");
    private final Map<TokenName, RemoteToken> remoteTokens = new ConcurrentHashMap<>();

    /**
     * @param addressOverrides by validator index, in place of the members' client addresses
     * @param proxyAddress the HTTP CONNECT proxy of every channel; if null, the JVM's proxy settings apply
     */
    public ClientRuntime(
            Genesis genesis,
            SigningContext signingContext,
            Map<Integer, NetworkAddress> addressOverrides,
            @Nullable NetworkAddress proxyAddress,
            int threadCount) {
        this.genesis = genesis;
        this.signingContext = signingContext;
        this.addressOverrides = Map.copyOf(addressOverrides);
        this.proxyAddress = proxyAddress;
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount,
                CallbackGuard.createThreadFactory("nauset-client-io"),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        handshakeExecutor = createExecutor(Math.max(2, threadCount), "nauset-client-tls");
    }

    public EventLoop selectEventLoop() {
        return eventLoops.next();
    }

    public Executor getPairingExecutor() {
        return pairingExecutor;
    }

    public Executor getWorkerExecutor() {
        return workerExecutor;
    }

    public Executor getSignerExecutor() {
        return signerExecutor;
    }

    public String addRoute(String message) {
        return proxyAddress == null ? message : message + "; all connections use proxy_address=" + proxyAddress;
    }

    /** Does not block. All of the channel's I/O and callbacks run on eventLoop. */
    @SuppressWarnings("deprecation") // The alternative to nameResolverFactory is a registry for the whole process.
    public ManagedChannel openChannel(ServerIdentity server, EventLoop eventLoop) {
        if (eventLoop.isShuttingDown()) {
            throw new ClientException(ErrorCode.UNAVAILABLE, "the ClientContext is closed");
        }
        NetworkAddress override = addressOverrides.get(server.index());
        String address = override == null ? server.address() : override.toString();
        return NettyChannelBuilder.forTarget(AddressResolverProvider.TARGET)
                .nameResolverFactory(new AddressResolverProvider(address, proxyAddress))
                .intercept(proxyAddress == null ? List.of() : List.of(new ProxyErrorInterceptor(proxyAddress, address)))
                .eventLoopGroup(eventLoop)
                .channelFactory(
                        () -> FrameGuard.guardChannel(
                                Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel()),
                        InetSocketAddress.class)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                // Keeps this socket's ephemeral port from blocking a validator that restarts on the same host.
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .executor(eventLoop)
                .offloadExecutor(handshakeExecutor)
                .sslContext(tlsContexts.computeIfAbsent(server, this::createTlsContext))
                .overrideAuthority(TlsIdentity.getServerName(server.index()))
                .disableRetry()
                .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(ApiMessages.MAX_MESSAGE_BYTES)
                // A standby link has no open call. From 30 days on, gRPC never closes an idle channel.
                .idleTimeout(30, TimeUnit.DAYS)
                .keepAliveWithoutCalls(true)
                .keepAliveTime(2L * ApiMessages.KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .build();
    }

    /** The metadata of each call to server, by a client that knows epoch. */
    public CallHeaders createHeaders(Credentials credentials, ServerIdentity server, int epoch) {
        TokenAudience audience = TokenAudience.create(genesis, server.index(), server.publicKey());
        Supplier<AuthenticationToken> signer =
                () -> AuthenticationToken.sign(signingContext, credentials.getCaller(), credentials.getKey(), audience);
        Metadata headers = new Metadata();
        RemoteToken lateToken = null;
        if (credentials.getKey().isRemote()) {
            lateToken = remoteTokens.computeIfAbsent(
                    new TokenName(credentials.getCaller(), audience), name -> new RemoteToken(signer, signerExecutor));
        } else {
            headers.put(AuthenticationToken.METADATA_KEY, signer.get().encode());
        }
        EpochMetadata.writeEpoch(headers, epoch);
        VersionMetadata.writeNewestVersion(headers);
        return new CallHeaders(headers, lateToken);
    }

    @Override
    public void close() {
        // The quiet period lets the closed connections' last callbacks run.
        eventLoops.shutdownGracefully(20, 2000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        handshakeExecutor.shutdown();
        pairingExecutor.shutdown();
        workerExecutor.shutdownNow();
        signerExecutor.shutdownNow();
    }

    private static ExecutorService createExecutor(int threadCount, String poolName) {
        return Executors.newFixedThreadPool(threadCount, CallbackGuard.createThreadFactory(poolName));
    }

    private SslContext createTlsContext(ServerIdentity server) {
        try {
            SslContext context = GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .trustManager(ValidatorTrustManager.createForValidator(
                            signingContext, server.index(), server.publicKey()))
                    .build();
            // Independent clients share this object, and must not resume one another's sessions.
            ((OpenSslSessionContext) context.sessionContext()).setSessionCacheEnabled(false);
            return context;
        } catch (SSLException exception) {
            throw new IllegalStateException("cannot create a TLS 1.3 client context", exception);
        }
    }
}
