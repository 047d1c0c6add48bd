package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.startCall;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.validator.socket.KeyUpdates;

/** Buffers and exceptions that gRPC, Netty and the executors leave to the application. */
final class ResourceFailureTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    @Test
    void reportsAnUnexpectedArchiveExceptionAsAFailure() throws Exception {
        fixture.archiveBlock(1, getGateway(0));
        RuntimeException failure = new IllegalStateException("injected");
        fixture.ledger.readFailure = failure;

        var call = startCall(fixture.connectAs(getGateway(0))::getReceipt, GetReceiptRequest.getDefaultInstance());

        assertThat(call.waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(fixture.failures).containsExactly(failure);
        fixture.failures.clear();
    }

    @Test
    void closesOnlyTheConnectionWhoseHeldRequestsExceedTheBudget() throws Exception {
        NausetStub otherStub = connectOtherMember();
        NausetStub stub = fixture.connectAs(ApiFixture.getMember(0));
        GetGatewayRequest request = GetGatewayRequest.newBuilder()
                .setClientId(ByteString.copyFrom(new byte[ApiFixture.MAX_BUFFER_BYTES / 3]))
                .build();
        for (int callCount = 1; callCount <= 3; callCount++) {
            long expectedBytes = (long) (callCount - 1) * request.getSerializedSize();
            waitUntil(() -> fixture.getBufferedBytes(0) == expectedBytes);
            ApiFixture.sendWithoutHalfClose(stub, NausetGrpc.getGetGatewayMethod(), request);
        }

        assertOnlyOtherMemberRemains(otherStub);
    }

    /** With 24 streams, their fixed charges alone stay within the budget. */
    @ParameterizedTest
    @ValueSource(ints = {24, 32})
    void closesAConnectionWhoseUnreadReceiptsExceedTheBudget(int streamCount) throws Exception {
        NausetStub otherStub = connectOtherMember();
        NausetStub stub = fixture.connectAs(getGateway(0));
        var streams = Stream.generate(() -> startCall(stub::watchReceipts, WatchReceiptsRequest.getDefaultInstance()))
                .limit(streamCount)
                .toList();
        waitUntil(() -> fixture.server.getReceiptStreamCount() == streamCount);

        fixture.appendBlock(4096, getGateway(0));

        assertOnlyOtherMemberRemains(otherStub);
        // A gRPC client holds a closed stream's direct buffers until its responses have been read.
        for (var stream : streams) {
            stream.drainResponses();
        }
    }

    @Test
    void releasesTheBudgetOfDeliveredRequests() throws Exception {
        ResponseRecorder<SubmitRequest, SubmitResponse> call = new ResponseRecorder<>();
        fixture.connectAs(getGateway(0)).submit(call);
        SubmitRequest request = SubmitRequest.newBuilder()
                .addEnvelopes(ByteString.copyFrom(new byte[ApiFixture.MAX_BUFFER_BYTES / 4]))
                .build();

        for (int requestCount = 0; requestCount < 8; requestCount++) {
            call.getRequestStream().onNext(request);
            assertThat(call.takeResponse().getResults(0).getError().getCode()).isEqualTo(ErrorCode.MALFORMED);
        }

        waitUntil(() -> fixture.getBufferedBytes(0) == 0);
    }

    @Test
    void closesAConnectionThatLeavesKeyUpdateRepliesUnread() throws Exception {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        TrustManager trustManager = ApiFixture.TRUST_MANAGER;
        context.init(null, new TrustManager[] {trustManager}, null);
        try (SSLSocket socket = (SSLSocket)
                context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), fixture.server.getPort())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"h2"});
            socket.setSSLParameters(parameters);
            socket.startHandshake();

            KeyUpdates.assertServerClosesConnection(socket);
        }
    }

    /** gRPC frees a refused call's request only once its trailers are written. */
    @Test
    void closesAConnectionThatLeavesItsRefusalsUnread() throws Exception {
        NausetStub otherStub = connectOtherMember();
        NioSocketChannel socket = new NioSocketChannel();
        socket.config().setReceiveBufferSize(4096);
        NausetStub stub =
                ApiFixture.attachToken(fixture.openChannel(() -> socket, 1 << 30), ApiFixture.READER.createToken(0));
        startCall(stub::readEntries, ReadEntriesRequest.getDefaultInstance());
        waitUntil(() -> fixture.server.getEntryStreamCount() == 1);
        socket.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {}
        });
        socket.config().setAutoRead(false);

        GetReceiptRequest forbiddenRequest = GetReceiptRequest.getDefaultInstance();
        waitUntil(() -> {
            if (fixture.ledger.height < 64) {
                fixture.appendBlock(1024, getGateway(0));
            } else {
                ApiFixture.sendWithoutHalfClose(stub, NausetGrpc.getGetReceiptMethod(), forbiddenRequest);
            }
            return fixture.server.getResources().getEvictionCount(ResourceKind.BUFFERED_BYTES) > 0;
        });
        assertOnlyOtherMemberRemains(otherStub);
    }

    private NausetStub connectOtherMember() throws Exception {
        NausetStub stub = fixture.connectAs(getGateway(1));
        startCall(stub::getStatus, GetStatusRequest.getDefaultInstance()).takeResponse();
        return stub;
    }

    private void assertOnlyOtherMemberRemains(NausetStub otherStub) throws Exception {
        waitUntil(() -> fixture.server.getConnectionCount() == 1 && fixture.getBufferedBytes(0) == 0);
        assertThat(fixture.server.getResources().getEvictionCount(ResourceKind.BUFFERED_BYTES))
                .isOne();
        assertThat(startCall(otherStub::getStatus, GetStatusRequest.getDefaultInstance())
                        .takeResponse()
                        .getValidatorIndex())
                .isZero();
    }
}
