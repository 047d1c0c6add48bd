package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;
import org.assertj.core.util.Files;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.ForwardingStatus;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.protocol.Polling;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.tls.ValidatorTrustManager;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.submission.ManualClock;
import org.nauset.validator.submission.NonceQueue;
import org.nauset.validator.submission.SubmissionQueue;

/** Validator 0's client API over loopback TLS. Gateway g belongs to member g mod 4. */
final class ApiFixture implements AutoCloseable {
    static final DealtCluster CLUSTER = DealtCluster.dealLocalCluster(4, 8, new Random(1));
    static final Genesis GENESIS = CLUSTER.genesis();
    static final SigningContext SIGNING_CONTEXT = GENESIS.computeSigningContext();
    static final ValidatorTrustManager TRUST_MANAGER = ValidatorTrustManager.createForValidator(
            SIGNING_CONTEXT, 0, GENESIS.members().getFirst().validatorPublicKey());
    static final int MAX_BUFFER_BYTES = 8 << 20;
    static final TestCaller READER = TestCaller.create(CallerRole.READER, 0, CLUSTER.getReaderSeed());

    record TestCaller(Caller caller, SigningKey key) {
        static TestCaller create(CallerRole role, int memberIndex, Bytes seed) {
            SigningKey key = Ed25519Keys.createSigningKey(seed.toByteArray());
            return new TestCaller(new Caller(role, memberIndex, Bytes.wrap(key.getPublicKey())), key);
        }

        Digest getId() {
            return caller.toIdentity().computeId();
        }

        byte[] createToken(int validatorIndex) {
            return AuthenticationToken.sign(
                            SIGNING_CONTEXT, caller, key, new TokenAudience(validatorIndex, Bytes.EMPTY))
                    .encode();
        }

        Envelope signInstruction(long sequence, int payloadBytes) {
            return Envelope.sign(
                    SIGNING_CONTEXT,
                    key,
                    EntryKind.INSTRUCTION,
                    false,
                    getId(),
                    sequence,
                    List.of(Bytes.wrap(new byte[payloadBytes])));
        }
    }

    final InMemoryLedger ledger = new InMemoryLedger(GENESIS);
    final InMemoryEpochs epochs = new InMemoryEpochs();
    final ManualClock clock = new ManualClock();
    final SubmissionQueue queue = new SubmissionQueue(GENESIS, 0, clock, () -> {}, _ -> {});
    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    final NonceQueue nonces = new NonceQueue(queue, () -> {});
    private final Path dataDirectory = Files.newTemporaryFolder().toPath();
    final ApiContext context = new ApiContext(
            GENESIS,
            SIGNING_CONTEXT,
            0,
            null,
            queue,
            nonces,
            new EntryOwners(new LocalDisk(dataDirectory)),
            ledger,
            ledger,
            this::getStatus,
            epochs,
            failures::add);
    final ApiServer server;
    volatile CoreStatus.Phase phase = CoreStatus.Phase.ACTIVE;
    volatile long millisSinceCheckpoint;
    volatile long lagBlockCount;
    /** The core publishes its status after it has updated the registry. */
    volatile long statusLagBlockCount;

    private final long undecidedRoundCount;
    volatile boolean isDiskNearlyFull;
    volatile boolean isDiskFull;
    volatile MaintenanceStatus maintenance = MaintenanceStatus.STARTING;

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    private final List<ManagedChannel> channels = new ArrayList<>();

    ApiFixture() {
        this(ApiLimits.DEFAULT_MAX_CONNECTION_COUNT, Duration.ofMinutes(1));
    }

    ApiFixture(int maxConnectionCount, Duration authenticationTimeout) {
        this(maxConnectionCount, authenticationTimeout, Duration.ofHours(1));
    }

    ApiFixture(int maxConnectionCount, Duration authenticationTimeout, Duration minIdleTime) {
        this(maxConnectionCount, authenticationTimeout, minIdleTime, 0);
    }

    /** @param undecidedRoundCount how far the last signed round is above the decided height */
    ApiFixture(int maxConnectionCount, Duration authenticationTimeout, Duration minIdleTime, long undecidedRoundCount) {
        this.undecidedRoundCount = undecidedRoundCount;
        SigningKey validatorKey = Ed25519Keys.createSigningKey(
                CLUSTER.memberSecrets().getFirst().validatorSeed().toByteArray());
        server = new ApiServer(
                context,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsIdentity.generate(SIGNING_CONTEXT, 0, validatorKey).createKeyManager(),
                eventLoops,
                NioServerSocketChannel.class,
                List.of(),
                new ApiLimits(maxConnectionCount, authenticationTimeout, minIdleTime, MAX_BUFFER_BYTES, 0.5));
        try {
            server.start();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static TestCaller getGateway(int index) {
        return TestCaller.create(
                CallerRole.GATEWAY, index % 4, CLUSTER.clientSeeds().get(index));
    }

    static TestCaller getMember(int index) {
        return TestCaller.create(
                CallerRole.MEMBER, index, CLUSTER.memberSecrets().get(index).memberSeed());
    }

    static NausetStub attachToken(ManagedChannel channel, byte[] token) {
        Metadata headers = new Metadata();
        headers.put(AuthenticationToken.METADATA_KEY, token);
        return NausetGrpc.newStub(channel).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** Starts a call with one request. */
    static <RequestT, ResponseT> ResponseRecorder<RequestT, ResponseT> startCall(
            BiConsumer<RequestT, StreamObserver<ResponseT>> method, RequestT request) {
        ResponseRecorder<RequestT, ResponseT> recorder = new ResponseRecorder<>();
        method.accept(request, recorder);
        return recorder;
    }

    /** Makes the server hold a unary call's request. A streaming descriptor lets the client flush it. */
    static <RequestT, ResponseT> void sendWithoutHalfClose(
            NausetStub stub, MethodDescriptor<RequestT, ResponseT> method, RequestT request) {
        ClientCall<RequestT, ResponseT> call = stub.getChannel()
                .newCall(
                        method.toBuilder()
                                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                                .build(),
                        CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(request);
    }

    static void waitUntil(BooleanSupplier condition) {
        Polling.waitUntil("the condition holds", Duration.ofSeconds(30), condition);
    }

    long getBufferedBytes(int memberIndex) {
        return server.getResources().getAmount(ResourceKind.BUFFERED_BYTES, memberIndex);
    }

    ManagedChannel openChannel() throws SSLException {
        return openChannel(NioSocketChannel::new, 1 << 20);
    }

    ManagedChannel openChannel(ChannelFactory<Channel> channelFactory, int windowBytes) throws SSLException {
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()))
                .eventLoopGroup(eventLoops)
                .channelFactory(channelFactory)
                .sslContext(
                        GrpcSslContexts.forClient().trustManager(TRUST_MANAGER).build())
                .overrideAuthority(TlsIdentity.getServerName(0))
                .flowControlWindow(windowBytes)
                .disableRetry()
                .build();
        channels.add(channel);
        return channel;
    }

    NausetStub connectAs(TestCaller caller) throws SSLException {
        return attachToken(openChannel(), caller.createToken(0));
    }

    /** Certifies, reports and then stores a block with entryCount instructions of each gateway. */
    CertifiedBlock appendBlock(int entryCount, TestCaller... gateways) {
        return publishBlock(applyBlock(entryCount, gateways));
    }

    /** Like appendBlock for a block from before the validator's start, which only the archive holds. */
    CertifiedBlock archiveBlock(int entryCount, TestCaller... gateways) {
        CertifiedBlock block = applyBlock(entryCount, gateways);
        ledger.storeBlock(block);
        return block;
    }

    CertifiedBlock applyBlock(int entryCount, TestCaller... gateways) {
        return ledger.applyBlock(
                EntryKind.INSTRUCTION,
                Arrays.stream(gateways).map(TestCaller::getId).toList(),
                entryCount,
                300);
    }

    void startEpoch(UnaryOperator<ProposalBuilder> change) {
        EpochStatus previous = epochs.getStatus();
        epochs.startEpoch(change, appendBlock(0).checkpoint());
        ledger.memberIndexes = context.getCommittee().listMemberIndexes();
        if (context.getCommittee().findMember(0) == null) {
            epochs.role = EpochStatus.Role.RETIRED;
        }
        server.handleEpochChange(previous, epochs.getStatus());
    }

    void revokeClient(TestCaller client) {
        publishBlock(ledger.applyBlock(EntryKind.REVOCATION, List.of(client.getId()), 1, 0));
    }

    CertifiedBlock publishBlock(CertifiedBlock block) {
        server.handleCertifiedBlock(block);
        ledger.storeBlock(block);
        return block;
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
        server.close();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        Files.delete(dataDirectory.toFile());
        assertThat(failures).isEmpty();
    }

    private ServiceStatus getStatus() {
        long height = ledger.height - statusLagBlockCount;
        CoreStatus core = new CoreStatus(
                phase,
                height + undecidedRoundCount,
                height,
                height,
                height,
                ledger.nextPosition,
                height + lagBlockCount,
                BackfillStatus.EMPTY,
                maintenance,
                ForwardingStatus.EMPTY,
                millisSinceCheckpoint,
                List.of(),
                List.of(3),
                0,
                0,
                0,
                0,
                0,
                0,
                List.of(),
                Map.of(),
                /* isOwnUnitPending= */ false);
        return new ServiceStatus(core, epochs.getStatus(), List.of(1, 2), 0, 1234, isDiskNearlyFull, isDiskFull);
    }
}
