package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.nauset.validator.api.ApiFixture.READER;
import static org.nauset.validator.api.ApiFixture.attachToken;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.getMember;
import static org.nauset.validator.api.ApiFixture.startCall;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GetForkProofsRequest;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.ListClientsRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.NausetHistoryGrpc;
import org.nauset.protocol.grpc.ProveFreshnessRequest;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.validator.api.ApiFixture.TestCaller;

final class AccessControlTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    private final TestCaller gateway = getGateway(0);

    @Test
    void refusesMissingMalformedForgedAndUnknownTokens() throws Exception {
        ManagedChannel channel = fixture.openChannel();
        requestStatus(attachToken(channel, gateway.createToken(0))).takeResponse();
        assertThat(requestStatus(NausetGrpc.newStub(channel)).waitForError().getCode())
                .isEqualTo(ErrorCode.BAD_SIGNATURE);
        for (byte[] token : List.of(
                new byte[3],
                gateway.createToken(1),
                new TestCaller(gateway.caller(), READER.key()).createToken(0),
                new TestCaller(new Caller(CallerRole.GATEWAY, 0, Bytes.parseHex("ff".repeat(32))), READER.key())
                        .createToken(0))) {
            assertThat(requestStatus(attachToken(channel, token)).waitForError().getCode())
                    .isEqualTo(ErrorCode.BAD_SIGNATURE);
        }
        Bytes gatewaySeed = ApiFixture.CLUSTER.clientSeeds().getFirst();
        for (TestCaller unknown : List.of(
                TestCaller.create(CallerRole.READER, 0, gatewaySeed),
                TestCaller.create(CallerRole.GATEWAY, 1, gatewaySeed),
                TestCaller.create(CallerRole.MEMBER, 0, gatewaySeed),
                TestCaller.create(CallerRole.MEMBER, 4, gatewaySeed))) {
            assertThat(requestStatus(attachToken(channel, unknown.createToken(0)))
                            .waitForError()
                            .getCode())
                    .isEqualTo(ErrorCode.NOT_ENROLLED);
        }
    }

    @Test
    void clientSendsNoTokenToAnotherValidatorsCertificate() {
        NetworkAddress address = NetworkAddress.parse("127.0.0.1:" + fixture.server.getPort());
        Credentials credentials = Credentials.create(CallerRole.GATEWAY, 0, gateway.key());
        try (ClientContext context =
                        ClientContext.open(ApiFixture.GENESIS, Map.of(0, address, 1, address), List.of(), 1);
                ClusterClient client = new ClusterClient(context, credentials)) {
            assertThat(client.getStatus(0).getValidatorIndex()).isZero();

            assertThatExceptionOfType(ClientException.class).isThrownBy(() -> client.getStatus(1));

            // Validator 0 would have refused the token for validator 1.
            assertThat(fixture.server.getCounters().getRefusalCount(ErrorCode.BAD_SIGNATURE))
                    .isZero();
        }
    }

    @Test
    void restrictsCallsByRole() throws Exception {
        NausetStub gatewayStub = fixture.connectAs(gateway);
        NausetStub readerStub = fixture.connectAs(READER);
        NausetStub memberStub = fixture.connectAs(getMember(0));
        ResponseRecorder<SubmitRequest, SubmitResponse> submission = new ResponseRecorder<>();
        readerStub.submit(submission);
        for (ResponseRecorder<?, ?> call : List.of(
                submission,
                startCall(gatewayStub::readEntries, ReadEntriesRequest.getDefaultInstance()),
                startCall(gatewayStub::getGateway, GetGatewayRequest.getDefaultInstance()),
                startCall(memberStub::readEntries, ReadEntriesRequest.getDefaultInstance()),
                startCall(readerStub::watchReceipts, WatchReceiptsRequest.getDefaultInstance()),
                startCall(readerStub::getReceipt, GetReceiptRequest.getDefaultInstance()),
                startCall(readerStub::proveFreshness, ProveFreshnessRequest.getDefaultInstance()),
                startCall(memberStub::getGatewayStatus, GetGatewayStatusRequest.getDefaultInstance()))) {
            assertThat(call.waitForError().getCode()).isEqualTo(ErrorCode.FORBIDDEN);
        }
    }

    @Test
    void queuesAValidNonceOnlyWhileItsCallIsOpen() throws Exception {
        NausetStub stub = fixture.connectAs(gateway);
        ProveFreshnessRequest request = ProveFreshnessRequest.newBuilder()
                .setNonce(ApiMessages.toByteString(gateway.getId().toBytes()))
                .build();
        assertThat(startCall(stub::proveFreshness, ProveFreshnessRequest.getDefaultInstance())
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.MALFORMED);

        ResponseRecorder<?, ?> call = startCall(stub::proveFreshness, request);
        ApiFixture.waitUntil(() -> !fixture.nonces.isEmpty());
        call.getRequestStream().cancel("test", null);
        ApiFixture.waitUntil(fixture.nonces::isEmpty);

        fixture.revokeClient(gateway);
        assertThat(startCall(stub::proveFreshness, request).waitForError().getCode())
                .isEqualTo(ErrorCode.REVOKED);
    }

    @Test
    void reportsStatusAndRegistrations() throws Exception {
        fixture.publishBlock(fixture.ledger.applyBlock(EntryKind.ENROLMENT, List.of(gateway.getId()), 1, 0));
        fixture.revokeClient(gateway);
        CertifiedBlock newest = fixture.appendBlock(1, getGateway(1));
        NausetStub stub = fixture.connectAs(getMember(0));
        ValidatorStatus status = requestStatus(stub).takeResponse();
        assertThat(status.getPhase()).isEqualTo(ValidatorStatus.Phase.ACTIVE);
        assertThat(status.getMutedValidatorsList()).containsExactly(3);
        assertThat(status.getConnectedPeersList()).containsExactly(1, 2);
        assertThat(ApiMessages.decodeCheckpoint(status.getCheckpoint())).isEqualTo(newest.checkpoint());

        GatewayRegistration registration =
                requestRegistration(stub, gateway.getId().toBytes()).takeResponse();
        assertThat(ApiMessages.toBytes(registration.getIdentity()))
                .isEqualTo(gateway.caller().toIdentity().encode());
        assertThat(ApiMessages.decodeReceipts(registration.getEnrolment())
                        .getFirst()
                        .leaf()
                        .position())
                .isEqualTo(0);
        assertThat(ApiMessages.decodeReceipts(registration.getRevocation())
                        .getFirst()
                        .leaf()
                        .position())
                .isEqualTo(1);
        assertThat(requestRegistration(stub, getGateway(4).getId().toBytes())
                        .takeResponse()
                        .hasEnrolment())
                .isFalse();
        assertThat(requestRegistration(stub, Digest.ZERO.toBytes())
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(requestRegistration(stub, Bytes.EMPTY).waitForError().getCode())
                .isEqualTo(ErrorCode.MALFORMED);
        assertThat(startCall(stub::getForkProofs, GetForkProofsRequest.getDefaultInstance())
                        .takeResponse()
                        .getProofsList())
                .isEmpty();
    }

    @Test
    void limitsStreamsPerCallerAndReleasesCancelledOnes() throws Exception {
        NausetStub stub = fixture.connectAs(gateway);
        WatchReceiptsRequest request = WatchReceiptsRequest.getDefaultInstance();
        var streams = Stream.generate(() -> startCall(stub::watchReceipts, request))
                .limit(ApiLimits.MAX_STREAMS_PER_CALLER)
                .toList();
        waitUntil(() -> fixture.server.getReceiptStreamCount() == streams.size());
        assertThat(startCall(stub::watchReceipts, request).waitForError().getMessage())
                .contains("resource=streams", "limit=64");
        streams.forEach(stream -> stream.getRequestStream().cancel("test", null));
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 0);
        fixture.appendBlock(1, gateway);
        assertThat(startCall(stub::watchReceipts, request).takeResponse().getProofsCount())
                .isEqualTo(1);
    }

    @Test
    void limitsConnectionsPerCaller() throws Exception {
        ManagedChannel firstChannel = fixture.openChannel();
        requestStatus(attachToken(firstChannel, gateway.createToken(0))).takeResponse();
        for (int index = 1; index < ApiLimits.MAX_CONNECTIONS_PER_CALLER; index++) {
            requestStatus(fixture.connectAs(gateway)).takeResponse();
        }
        assertThat(requestStatus(fixture.connectAs(gateway)).waitForError().getMessage())
                .contains("resource=connections", "limit=32");
        firstChannel.shutdownNow();
        waitUntil(() -> fixture.server.getConnectionCount() == ApiLimits.MAX_CONNECTIONS_PER_CALLER);
        assertThat(requestStatus(fixture.connectAs(gateway)).takeResponse().getValidatorIndex())
                .isZero();
    }

    @Test
    void closesConnectionThatDoesNotAuthenticate() throws Exception {
        // A JVM's first handshake and call load classes, which can take longer than the authentication timeout.
        requestStatus(fixture.connectAs(gateway)).takeResponse();
        try (ApiFixture limited = new ApiFixture(10, Duration.ofSeconds(3))) {
            var stream =
                    startCall(limited.connectAs(gateway)::watchReceipts, WatchReceiptsRequest.getDefaultInstance());
            waitUntil(() -> limited.server.getReceiptStreamCount() == 1);
            limited.openChannel().getState(true);
            waitUntil(() -> limited.server.getConnectionCount() == 2);
            waitUntil(() -> limited.server.getConnectionCount() == 1);
            limited.appendBlock(1, gateway);
            assertThat(stream.takeResponse().getProofsCount()).isEqualTo(1);
        }
    }

    static ResponseRecorder<GetStatusRequest, ValidatorStatus> requestStatus(NausetStub stub) {
        return startCall(stub::getStatus, GetStatusRequest.getDefaultInstance());
    }

    @Test
    void refusesAMemberKeyTheRegistrationOfAnotherMembersClient() throws Exception {
        Bytes clientId = getGateway(1).getId().toBytes();
        assertThat(requestRegistration(fixture.connectAs(getMember(0)), clientId)
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(requestRegistration(fixture.connectAs(READER), clientId)
                        .takeResponse()
                        .getIdentity())
                .isNotEmpty();
    }

    @Test
    void restartedValidatorDeniesNoEnrolmentUntilItHasDecidedItsEarlierRounds() throws Exception {
        try (ApiFixture restarted = new ApiFixture(100, Duration.ofMinutes(1), Duration.ofHours(1), 1)) {
            NausetStub stub = restarted.connectAs(TestCaller.create(CallerRole.GATEWAY, 1, Bytes.wrap(new byte[32])));
            GetStatusRequest request = GetStatusRequest.getDefaultInstance();
            assertThat(startCall(stub::getStatus, request).waitForError().getCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);

            restarted.appendBlock(1, getGateway(1));

            assertThat(startCall(stub::getStatus, request).waitForError().getCode())
                    .isEqualTo(ErrorCode.NOT_ENROLLED);
        }
    }

    @Test
    void restartedValidatorDeniesNoEntryUntilItHasDecidedItsEarlierRounds() throws Exception {
        try (ApiFixture restarted = new ApiFixture(100, Duration.ofMinutes(1), Duration.ofHours(1), 1)) {
            NausetStub stub = restarted.connectAs(getGateway(1));
            GetGatewayStatusRequest statusRequest = GetGatewayStatusRequest.getDefaultInstance();
            GetReceiptRequest receiptRequest =
                    GetReceiptRequest.newBuilder().setSequence(7).build();
            assertThat(startCall(stub::getReceipt, receiptRequest)
                            .waitForError()
                            .getCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(startCall(stub::getGatewayStatus, statusRequest)
                            .waitForError()
                            .getCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);

            restarted.appendBlock(1, getGateway(1));

            assertThat(startCall(stub::getReceipt, receiptRequest)
                            .waitForError()
                            .getCode())
                    .isEqualTo(ErrorCode.NOT_FOUND);
            assertThat(startCall(stub::getGatewayStatus, statusRequest)
                            .takeResponse()
                            .getLowestOpenSequence())
                    .isOne();
        }
    }

    @Test
    void cutOffValidatorReportsNoClientAsValid() throws Exception {
        fixture.revokeClient(getGateway(4));
        fixture.millisSinceCheckpoint = 10_001;
        NausetStub stub = fixture.connectAs(getMember(0));

        assertThat(requestRegistration(stub, gateway.getId().toBytes())
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(startCall(
                                NausetHistoryGrpc.newStub(stub.getChannel())::listClients,
                                ListClientsRequest.getDefaultInstance())
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(requestRegistration(stub, getGateway(4).getId().toBytes())
                        .takeResponse()
                        .getIsRevoked())
                .isTrue();
    }

    @Test
    void namesAFullDiskAsTheCauseOfAStaleState() throws Exception {
        fixture.phase = CoreStatus.Phase.STARTING;
        fixture.isDiskFull = true;
        assertThat(startCall(fixture.connectAs(gateway)::getGatewayStatus, GetGatewayStatusRequest.getDefaultInstance())
                        .waitForError()
                        .getMessage())
                .contains("the disk is full");
    }

    private static ResponseRecorder<GetGatewayRequest, GatewayRegistration> requestRegistration(
            NausetStub stub, Bytes clientId) {
        return startCall(
                stub::getGateway,
                GetGatewayRequest.newBuilder()
                        .setClientId(ApiMessages.toByteString(clientId))
                        .build());
    }
}
