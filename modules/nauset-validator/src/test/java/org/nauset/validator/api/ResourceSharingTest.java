package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.startCall;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.validator.api.ApiFixture.TestCaller;

/** Gateways 0 and 4 belong to member 0. The validator takes 8 authenticated connections and 2 others. */
final class ResourceSharingTest {
    @AutoClose
    private ApiFixture fixture = new ApiFixture(10, Duration.ofMinutes(1));

    @Test
    void takesConnectionsFromTheMemberThatHoldsMostUntilTheSharesAreEqual() throws Exception {
        openConnections(getGateway(0), 8);
        assertConnectionIsRefused(getGateway(0));

        openConnections(getGateway(1), 4);

        assertConnectionIsRefused(getGateway(1));
        assertThat(getConnectionCounts()).containsExactly(4L, 4L);
    }

    @Test
    void givesEveryConnectionOfARevokedKeyToItsMembersOtherKeys() throws Exception {
        openConnections(getGateway(0), 8);
        fixture.revokeClient(getGateway(0));

        openConnections(getGateway(4), 8);

        assertConnectionIsRefused(getGateway(0));
        assertThat(fixture.server.getResources().getEvictionCount(ResourceKind.CONNECTIONS))
                .isEqualTo(8);
    }

    @Test
    void acceptsASubmissionWhileARevokedKeyOfTheMemberFillsTheBuffers() throws Exception {
        fixture.revokeClient(getGateway(0));
        NausetStub revokedStub = fixture.connectAs(getGateway(0));
        // With its 5 bytes of framing, the field takes exactly half of the capacity.
        UnknownFieldSet.Field padding = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[ApiFixture.MAX_BUFFER_BYTES / 2 - 5]))
                .build();
        GetReceiptRequest request = GetReceiptRequest.newBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(15, padding).build())
                .build();
        ApiFixture.sendWithoutHalfClose(revokedStub, NausetGrpc.getGetReceiptMethod(), request);
        ApiFixture.sendWithoutHalfClose(revokedStub, NausetGrpc.getGetReceiptMethod(), request);
        waitUntil(() -> fixture.getBufferedBytes(0) == ApiFixture.MAX_BUFFER_BYTES);

        assertSubmissionIsAccepted(fixture.connectAs(getGateway(4)), getGateway(4));

        waitUntil(() -> fixture.server.getConnectionCount() == 1 && fixture.getBufferedBytes(0) == 0);
    }

    @Test
    void chargesNoBufferForIdleSubmitStreams() throws Exception {
        NausetStub stub = fixture.connectAs(getGateway(0));
        for (int count = 0; count < ApiLimits.MAX_STREAMS_PER_CALLER; count++) {
            assertSubmissionIsAccepted(stub, getGateway(0));
        }

        assertThat(fixture.server.getResources().getAmount(ResourceKind.STREAMS, 0))
                .isEqualTo(ApiLimits.MAX_STREAMS_PER_CALLER);
        // The connection is throttled, so a late HTTP/2 control frame is charged until its turn.
        waitUntil(() -> fixture.getBufferedBytes(0) == 0);
    }

    @Test
    void boundsIdleSocketsWithoutEvictingOrExcludingMembers() throws Exception {
        openConnections(getGateway(0), 7);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < 100) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), fixture.server.getPort()));
            }
            waitUntil(() -> fixture.server.getResources().getEvictionCount(ResourceKind.HANDSHAKES) == 98
                    && fixture.server.getConnectionCount() == 9);
            assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);

            assertSubmissionIsAccepted(fixture.connectAs(getGateway(1)), getGateway(1));

            assertThat(getConnectionCounts()).containsExactly(7L, 1L);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void replacesAnIdleConnectionAtTheCapacity() throws Exception {
        fixture.close();
        fixture = new ApiFixture(10, Duration.ofMinutes(1), Duration.ZERO);
        openConnections(getGateway(0), 8);

        assertSubmissionIsAccepted(fixture.connectAs(getGateway(0)), getGateway(0));

        assertThat(getConnectionCounts()).containsExactly(8L, 0L);
    }

    @Test
    void refusesANewConnectionInsteadOfEvictingRecentHandshakesOfItsAddress() throws Exception {
        try (Socket _ = startHandshake();
                Socket _ = startHandshake();
                Socket excess = new Socket(InetAddress.getLoopbackAddress(), fixture.server.getPort())) {
            excess.setSoTimeout(30_000);

            assertThat(excess.getInputStream().read()).isEqualTo(-1);
            waitUntil(() -> fixture.server.getConnectionCount() == 2);
        }
    }

    /** Returns once the validator has answered the ClientHello. */
    private Socket startHandshake() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer clientHello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), clientHello);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.server.getPort());
        Channels.newChannel(socket.getOutputStream()).write(clientHello.flip());
        assertThat(socket.getInputStream().read()).isNotNegative();
        return socket;
    }

    private List<Long> getConnectionCounts() {
        ApiResources resources = fixture.server.getResources();
        return List.of(
                resources.getAmount(ResourceKind.CONNECTIONS, 0), resources.getAmount(ResourceKind.CONNECTIONS, 1));
    }

    private void openConnections(TestCaller gateway, int connectionCount) throws Exception {
        for (int count = 0; count < connectionCount; count++) {
            requestStatus(gateway).takeResponse();
        }
    }

    private ResponseRecorder<GetGatewayStatusRequest, GatewayStatus> requestStatus(TestCaller gateway)
            throws Exception {
        return startCall(fixture.connectAs(gateway)::getGatewayStatus, GetGatewayStatusRequest.getDefaultInstance());
    }

    private void assertConnectionIsRefused(TestCaller gateway) throws Exception {
        ApiError error = requestStatus(gateway).waitForError();
        assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(error.getMessage()).contains("resource=connections", "capacity=8");
    }

    private static void assertSubmissionIsAccepted(NausetStub stub, TestCaller gateway) throws Exception {
        ResponseRecorder<SubmitRequest, SubmitResponse> call = new ResponseRecorder<>();
        stub.submit(call)
                .onNext(SubmitRequest.newBuilder()
                        .setReportAcceptance(true)
                        .addEnvelopes(ApiMessages.toByteString(
                                gateway.signInstruction(0, 300).getEncoded()))
                        .build());
        assertThat(call.takeResponse().getResults(0).getDisposition()).isEqualTo(EnvelopeResult.Disposition.ACCEPTED);
    }
}
