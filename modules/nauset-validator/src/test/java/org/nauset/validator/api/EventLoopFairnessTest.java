package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.startCall;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.protocol.tls.TlsIdentity;

/**
 * Member 0 has work waiting on many streams, and one small item of member 1 arrives when that work starts. With equal
 * shares, it would wait for one turn of member 0. The tests count messages at a server with one event loop.
 */
final class EventLoopFairnessTest {
    private static final int HEAVY_STREAM_COUNT = ApiLimits.MAX_CONNECTIONS_PER_CALLER;
    private static final int TIMEOUT_SECONDS = 30;

    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    private final EventLoopGroup serverLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EventLoopGroup clientLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<ManagedChannel> channels = new ArrayList<>();
    private final ApiServer server = createServer();

    /** Receives the member index of each SubmitRequest and ReceiptBatch, on the thread that handles it. */
    private volatile IntConsumer messageObserver = _ -> {};

    @BeforeEach
    void startServer() throws IOException {
        server.start();
    }

    @AfterEach
    void stopServer() {
        channels.forEach(ManagedChannel::shutdownNow);
        server.close();
        serverLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        clientLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void handlesASubmissionBeforeMostOfAnotherMembersMalformedRequests() throws Exception {
        var lightCall = openSubmitCall(1);
        var heavyCalls = openHeavyCalls();
        SubmitRequest lightRequest = SubmitRequest.newBuilder()
                .addEnvelopes(ApiMessages.toByteString(
                        getGateway(1).signInstruction(0, 300).getEncoded()))
                .build();
        var precedingCount = countPrecedingMessages(() -> sendRequest(lightCall, lightRequest));

        // All requests are in the server's sockets before it reads any.
        serverLoop
                .submit(() -> heavyCalls.forEach(
                        call -> sendRequest(call, createMalformedRequest(ApiMessages.MAX_REQUEST_ENVELOPES))))
                .sync();

        int heavyCount = precedingCount.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        for (var call : heavyCalls) {
            call.takeResponse();
        }
        assertThat(heavyCount).isLessThanOrEqualTo(HEAVY_STREAM_COUNT / 2);
    }

    /** An empty request has no response, whose bytes would be charged too. */
    @Test
    void chargesDeferredInputToItsMemberUntilItIsRead() throws Exception {
        var heavyCalls = openHeavyCalls();
        int requestsPerCall = 1024;
        AtomicInteger requestCount = new AtomicInteger();
        AtomicLong maxBufferedBytes = new AtomicLong();
        messageObserver = _ -> {
            maxBufferedBytes.accumulateAndGet(getBufferedBytes(), Math::max);
            requestCount.incrementAndGet();
        };

        serverLoop
                .submit(() -> heavyCalls.forEach(call -> {
                    Collections.nCopies(requestsPerCall - 1, SubmitRequest.getDefaultInstance())
                            .forEach(call.getRequestStream()::onNext);
                    sendRequest(call, SubmitRequest.getDefaultInstance());
                }))
                .sync();

        ApiFixture.waitUntil(
                () -> requestCount.get() == HEAVY_STREAM_COUNT * requestsPerCall && getBufferedBytes() == 0);
        assertThat(maxBufferedBytes).hasValueGreaterThan(requestCount.get());
    }

    @Test
    void sendsAReceiptBeforeMostOfAnotherMembersReceiptStreams() throws Exception {
        List<ResponseRecorder<WatchReceiptsRequest, ReceiptBatch>> calls = new ArrayList<>();
        while (calls.size() <= HEAVY_STREAM_COUNT) {
            NausetStub stub = connectGateway(calls.size() < HEAVY_STREAM_COUNT ? 0 : 1);
            calls.add(startCall(stub::watchReceipts, WatchReceiptsRequest.getDefaultInstance()));
            // Concurrent handshakes on one event loop would share one handshake timeout.
            ApiFixture.waitUntil(() -> server.getReceiptStreamCount() == calls.size());
        }
        // After its first receipt, each stream follows the live feed.
        publishBlock(fixture.applyBlock(1, getGateway(0), getGateway(1)));
        takeResponses(calls);
        // This receipt shows that the feed has finished the first block.
        publishBlock(fixture.applyBlock(1, getGateway(1)));
        calls.getLast().takeResponse();
        var precedingCount = countPrecedingMessages(() -> publishBlock(fixture.applyBlock(1, getGateway(1))));
        CertifiedBlock heavyBlock = fixture.applyBlock(ApiMessages.MAX_BATCH_RECEIPTS, getGateway(0));

        publishBlock(heavyBlock);

        takeResponses(calls);
        assertThat(precedingCount.get(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isLessThanOrEqualTo(HEAVY_STREAM_COUNT / 2);
    }

    /** Runs lightAction at member 0's first message, and counts its messages until member 1's first. */
    private CompletableFuture<Integer> countPrecedingMessages(Runnable lightAction) {
        AtomicInteger heavyCount = new AtomicInteger();
        CompletableFuture<Integer> precedingCount = new CompletableFuture<>();
        messageObserver = memberIndex -> {
            if (memberIndex != 0) {
                precedingCount.complete(heavyCount.get());
            } else if (heavyCount.getAndIncrement() == 0) {
                lightAction.run();
            }
        };
        return precedingCount;
    }

    private static void takeResponses(List<? extends ResponseRecorder<?, ?>> calls) throws InterruptedException {
        for (ResponseRecorder<?, ?> call : calls) {
            call.takeResponse();
        }
    }

    private long getBufferedBytes() {
        return server.getResources().getAmount(ResourceKind.BUFFERED_BYTES, 0);
    }

    private void publishBlock(CertifiedBlock block) {
        fixture.ledger.storeBlock(block);
        server.handleCertifiedBlock(block);
    }

    private static SubmitRequest createMalformedRequest(int envelopeCount) {
        return SubmitRequest.newBuilder()
                .addAllEnvelopes(Collections.nCopies(envelopeCount, ByteString.EMPTY))
                .build();
    }

    /** Returns once the client's event loop has written the request. */
    private void sendRequest(ResponseRecorder<SubmitRequest, SubmitResponse> call, SubmitRequest request) {
        call.getRequestStream().onNext(request);
        clientLoop.submit(() -> {}).syncUninterruptibly();
    }

    private ResponseRecorder<SubmitRequest, SubmitResponse> openSubmitCall(int memberIndex) throws Exception {
        ResponseRecorder<SubmitRequest, SubmitResponse> call = new ResponseRecorder<>();
        connectGateway(memberIndex).submit(call);
        sendRequest(call, createMalformedRequest(1));
        Preconditions.checkState(call.takeResponse().getResultsCount() == 1, "expected resultCount=1");
        return call;
    }

    private List<ResponseRecorder<SubmitRequest, SubmitResponse>> openHeavyCalls() throws Exception {
        List<ResponseRecorder<SubmitRequest, SubmitResponse>> heavyCalls = new ArrayList<>();
        while (heavyCalls.size() < HEAVY_STREAM_COUNT) {
            heavyCalls.add(openSubmitCall(0));
        }
        return heavyCalls;
    }

    private NausetStub connectGateway(int memberIndex) throws IOException {
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()))
                .eventLoopGroup(clientLoop)
                .channelType(NioSocketChannel.class)
                .sslContext(GrpcSslContexts.forClient()
                        .trustManager(ApiFixture.TRUST_MANAGER)
                        .build())
                .overrideAuthority(TlsIdentity.getServerName(0))
                .disableRetry()
                .build();
        channels.add(channel);
        return ApiFixture.attachToken(channel, getGateway(memberIndex).createToken(0));
    }

    private ApiServer createServer() {
        byte[] validatorSeed =
                ApiFixture.CLUSTER.memberSecrets().getFirst().validatorSeed().toByteArray();
        return new ApiServer(
                fixture.context,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsIdentity.generate(ApiFixture.SIGNING_CONTEXT, 0, Ed25519Keys.createSigningKey(validatorSeed))
                        .createKeyManager(),
                serverLoop,
                NioServerSocketChannel.class,
                List.of(new MessageInterceptor()),
                new ApiLimits(1024, Duration.ofMinutes(1), Duration.ofHours(1), 512 << 20, 0.5));
    }

    private final class MessageInterceptor implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            int memberIndex = CallSession.getCurrent().caller().memberIndex();
            ServerCall<Q, R> observedCall = new SimpleForwardingServerCall<>(call) {
                @Override
                public void sendMessage(R message) {
                    if (message instanceof ReceiptBatch) {
                        messageObserver.accept(memberIndex);
                    }
                    super.sendMessage(message);
                }
            };
            return new SimpleForwardingServerCallListener<>(next.startCall(observedCall, headers)) {
                @Override
                public void onMessage(Q message) {
                    if (message instanceof SubmitRequest) {
                        messageObserver.accept(memberIndex);
                    }
                    super.onMessage(message);
                }
            };
        }
    }
}
