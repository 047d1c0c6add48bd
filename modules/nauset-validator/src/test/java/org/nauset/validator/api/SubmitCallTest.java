package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.READER;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.getMember;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.validator.api.ApiFixture.TestCaller;
import org.nauset.validator.submission.AdmissionResult;
import org.nauset.validator.submission.FakeAncestry;

final class SubmitCallTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    private final TestCaller gateway = getGateway(0);

    @Test
    void refusesEachBadEnvelopeWithItsCauseAndAcceptsTheRest() throws Exception {
        fixture.appendBlock(5, gateway);
        int sequenceWindow = ApiFixture.GENESIS.parameters().sequenceWindow();
        List<EnvelopeResult> results = submitEnvelopes(
                openStream(gateway),
                Bytes.wrap(new byte[10]),
                gateway.signInstruction(5, ApiFixture.GENESIS.parameters().maxPayloadBytes() + 1)
                        .getEncoded(),
                getGateway(4).signInstruction(0, 10).getEncoded(),
                signWithWrongKey(5),
                gateway.signInstruction(5L + sequenceWindow, 10).getEncoded(),
                gateway.signInstruction(4L + sequenceWindow, 10).getEncoded(),
                gateway.signInstruction(4, 10).getEncoded());
        assertThat(results.subList(0, 5))
                .extracting(result -> result.getError().getCode())
                .containsExactly(
                        ErrorCode.MALFORMED,
                        ErrorCode.MALFORMED,
                        ErrorCode.FORBIDDEN,
                        ErrorCode.BAD_SIGNATURE,
                        ErrorCode.BEYOND_WINDOW);
        assertThat(results.get(4).getError().getLowestOpenSequence()).isEqualTo(5);
        assertThat(results.subList(5, 7))
                .extracting(EnvelopeResult::getDisposition)
                .containsOnly(EnvelopeResult.Disposition.ACCEPTED);
        assertThat(fixture.queue.takeEnvelopes(new FakeAncestry()))
                .extracting(Envelope::getFirstSequence)
                .containsExactly(4L + sequenceWindow);
        assertThat(fixture.ledger.signatureCheckCount).hasValue(2);
        assertThat(fixture.server.getCounters().getRefusalCount(ErrorCode.MALFORMED))
                .isEqualTo(2);
    }

    @Test
    void refusesAnEndedSessionAlsoIfItsNumbersAreFinal() throws Exception {
        SessionId endedId = new SessionId(1, 11);
        SessionId currentId = endedId.createSuccessor(-22);
        fixture.ledger.startSession(gateway.getId(), currentId, 5);

        List<EnvelopeResult> results = submitEnvelopes(
                openStream(gateway),
                signInstruction(endedId, 4),
                signInstruction(endedId, 5),
                signEnvelope(Envelope.createOpenSession(gateway.getId(), SessionId.NONE, 1)),
                signEnvelope(Envelope.createOpenSession(gateway.getId(), currentId, 33)),
                signInstruction(currentId, 5),
                signInstruction(currentId.createSuccessor(33), 6),
                signInstruction(SessionId.NONE, 7));

        assertThat(results.subList(0, 3)).extracting(EnvelopeResult::getError).allSatisfy(error -> {
            assertThat(error.getCode()).isEqualTo(ErrorCode.WRONG_SESSION);
            assertThat(new SessionId(error.getSessionNumber(), error.getSessionNonce()))
                    .isEqualTo(currentId);
        });
        assertThat(fixture.queue.takeEnvelopes(new FakeAncestry()))
                .extracting(Envelope::getFirstSequence)
                .containsExactly(0L, 5L, 6L, 7L);
        GatewayStatus status = ApiFixture.startCall(
                        fixture.connectAs(gateway)::getGatewayStatus, GetGatewayStatusRequest.getDefaultInstance())
                .takeResponse();
        assertThat(new SessionId(status.getSessionNumber(), status.getSessionNonce()))
                .isEqualTo(currentId);
    }

    @Test
    void refusesAnEarlierFormatAsMalformed() throws Exception {
        EnvelopeHeader header =
                new EnvelopeHeader(WireFormat.V1, EntryKind.INSTRUCTION, /* isOrdered= */ false, gateway.getId());
        Bytes envelope = signEnvelope(Envelope.createUnsigned(header, 0, List.of(Bytes.EMPTY), List.of()));
        assertThat(submitEnvelope(openStream(gateway), envelope).getError().getCode())
                .isEqualTo(ErrorCode.MALFORMED);
    }

    @Test
    void acceptsAKeyPublicationOnlyFromItsMember() throws Exception {
        TestCaller member = ApiFixture.getMember(0);
        Bytes envelope = Envelope.signKeyPublication(
                        ApiFixture.SIGNING_CONTEXT,
                        member.key(),
                        0,
                        new KeyPublication(0, Bytes.wrap(HpkeKeys.derivePublicKey(new byte[32])), false))
                .getEncoded();
        for (TestCaller other : List.of(gateway, ApiFixture.getMember(1))) {
            assertThat(submitEnvelope(openStream(other), envelope).getError().getCode())
                    .isEqualTo(ErrorCode.FORBIDDEN);
        }
        assertThat(submitEnvelope(openStream(member), envelope).getDisposition())
                .isEqualTo(EnvelopeResult.Disposition.ACCEPTED);
    }

    @Test
    void refusesWhileValidatorCannotFinalizeAndSaysWhy() throws Exception {
        var stream = openStream(gateway);
        Bytes envelope = gateway.signInstruction(0, 10).getEncoded();
        fixture.phase = CoreStatus.Phase.RECOVERING;
        assertThat(submitEnvelope(stream, envelope).getError().getMessage()).contains("phase=RECOVERING");
        fixture.phase = CoreStatus.Phase.ACTIVE;
        fixture.millisSinceCheckpoint = 9_000;
        assertThat(submitEnvelope(stream, envelope).getError().getMessage()).contains("millisSinceCheckpoint=9000");
        // A pause of 5 s refuses nothing.
        fixture.millisSinceCheckpoint = 6_000;
        fixture.maintenance = new MaintenanceStatus(true, false, false, null, null);
        assertThat(submitEnvelope(stream, envelope).getError().getMessage()).contains("is muted");
        fixture.maintenance = new MaintenanceStatus(false, true, false, null, null);
        assertThat(submitEnvelope(stream, envelope).getError().getMessage()).contains("has stopped signing");
        fixture.maintenance = MaintenanceStatus.STARTING;
        fixture.isDiskNearlyFull = true;
        assertThat(submitEnvelope(stream, envelope).getError().getMessage()).contains("freeDiskBytes=1234");
        assertThat(fixture.server.getCounters().getRefusalCount(ErrorCode.UNAVAILABLE))
                .isEqualTo(5);
        fixture.isDiskNearlyFull = false;
        assertThat(submitEnvelope(stream, envelope).hasError()).isFalse();
        fixture.revokeClient(gateway);
        assertThat(submitEnvelope(stream, envelope).getError().getCode()).isEqualTo(ErrorCode.REVOKED);
    }

    @Test
    void refusesOverloadWithRetryDelayAndSparesOtherMembers() throws Exception {
        EnvelopeResult result = submitEnvelope(openStream(gateway), fillQueue());
        assertThat(result.getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(result.getError().getRetryDelayMillis()).isPositive();
        assertThat(fixture.ledger.signatureCheckCount).hasValue(0);
        assertThat(submitEnvelope(
                                openStream(getGateway(1)),
                                getGateway(1).signInstruction(0, 32 << 10).getEncoded())
                        .hasError())
                .isFalse();
    }

    @Test
    void refusesOverloadAsUnavailableOnlyWhileMoreThanFiveBlocksBehind() throws Exception {
        Bytes envelope = fillQueue();
        fixture.lagBlockCount = 5;
        assertThat(submitEnvelope(openStream(gateway), envelope).getError().getCode())
                .isEqualTo(ErrorCode.OVERLOADED);

        fixture.lagBlockCount = 6;
        EnvelopeResult result = submitEnvelope(openStream(gateway), envelope);
        assertThat(result.getDisposition()).isEqualTo(EnvelopeResult.Disposition.REFUSED);
        assertThat(result.getError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(result.getError().getMessage()).contains("certifiedHeight=0", "clusterHeight=6");
        assertThat(result.getError().getRetryDelayMillis()).isPositive();
        assertThat(fixture.server.getCounters().getRefusalCount(ErrorCode.UNAVAILABLE))
                .isEqualTo(1);

        fixture.lagBlockCount = 0;
        assertThat(submitEnvelope(openStream(gateway), envelope).getError().getCode())
                .isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void reportsEveryDelayedRefusalInOrderBeforeTheCallEnds() throws Exception {
        fixture.phase = CoreStatus.Phase.RECOVERING;
        var stream = openStream(gateway);
        List<Long> sequences = LongStream.range(0, 500).boxed().toList();
        for (long sequence : sequences) {
            stream.getRequestStream()
                    .onNext(SubmitRequest.newBuilder()
                            .addEnvelopes(ApiMessages.toByteString(
                                    gateway.signInstruction(sequence, 10).getEncoded()))
                            .build());
        }
        stream.getRequestStream().onCompleted();

        assertThat(stream.drainResponses())
                .flatExtracting(SubmitResponse::getResultsList)
                .extracting(EnvelopeResult::getFirstSequence)
                .isEqualTo(sequences);
        assertThat(fixture.ledger.signatureCheckCount).hasValue(0);
        assertThat(fixture.server.getCounters().getMemberRefusalCount(0)).isEqualTo(500);
        assertThat(fixture.server.getCounters().getReceivedEnvelopeCount(0)).isEqualTo(500);
    }

    @Test
    void acceptsEnvelopesWhileBehindIfTheQueueHasCapacity() throws Exception {
        fixture.lagBlockCount = 6;
        Bytes envelope = gateway.signInstruction(0, 10).getEncoded();
        assertThat(submitEnvelope(openStream(gateway), envelope).getDisposition())
                .isEqualTo(EnvelopeResult.Disposition.ACCEPTED);
        assertThat(fixture.queue.takeEnvelopes(new FakeAncestry()))
                .extracting(Envelope::getEncoded)
                .containsExactly(envelope);
    }

    @Test
    void reportsSkipToEverySubmitterOfDuplicate() throws Exception {
        var streams = List.of(openStream(gateway), openStream(gateway));
        for (var stream : streams) {
            submitEnvelopes(
                    stream,
                    gateway.signInstruction(0, 10).getEncoded(),
                    gateway.signInstruction(2, 10).getEncoded());
        }
        fixture.appendBlock(1, gateway);
        List<Envelope> envelopes = fixture.queue.takeEnvelopes(new FakeAncestry());
        assertThat(envelopes).hasSize(2);
        fixture.queue.completeEnvelopes(envelopes, List.of(EnvelopeOutcome.FINAL, EnvelopeOutcome.OUT_OF_ORDER));
        for (var stream : streams) {
            EnvelopeResult result = stream.takeResponse().getResults(0);
            assertThat(result.getDisposition()).isEqualTo(EnvelopeResult.Disposition.SKIPPED);
            assertThat(result.getFirstSequence()).isEqualTo(2);
            assertThat(result.getError().getCode()).isEqualTo(ErrorCode.OUT_OF_ORDER);
            assertThat(result.getError().getLowestOpenSequence()).isEqualTo(1);
            stream.getRequestStream().onCompleted();
            assertThat(stream.waitForResult()).isEmpty();
        }
    }

    @Test
    void checksOneSignatureForAChainAndReportsEachOfItsEnvelopes() throws Exception {
        var stream = openStream(gateway);

        assertThat(submitEnvelopes(stream, signChain(gateway.key())))
                .extracting(EnvelopeResult::getDisposition)
                .isEqualTo(Collections.nCopies(3, EnvelopeResult.Disposition.ACCEPTED));

        assertThat(fixture.ledger.signatureCheckCount).hasValue(1);
        List<Envelope> queued = fixture.queue.takeEnvelopes(new FakeAncestry());
        assertThat(queued).extracting(Envelope::getEndSequence).containsExactly(3L);
        assertThat(fixture.ledger.verifyEnvelope(
                        Envelope.decode(queued.getFirst().getEncoded())))
                .isTrue();
        fixture.queue.completeEnvelopes(queued, List.of(EnvelopeOutcome.BEYOND_WINDOW));
        // The event loop may send a response between two outcomes.
        List<EnvelopeResult> results = new ArrayList<>();
        while (results.size() < 3) {
            results.addAll(stream.takeResponse().getResultsList());
        }
        assertThat(results).extracting(EnvelopeResult::getFirstSequence).containsExactly(0L, 1L, 2L);
    }

    @Test
    void refusesOnlyTheBadlySignedEndOfAChain() throws Exception {
        assertThat(submitEnvelopes(openStream(gateway), signChain(READER.key())))
                .extracting(result -> result.getError().getCode())
                .containsExactly(
                        ErrorCode.ERROR_CODE_UNSPECIFIED, ErrorCode.ERROR_CODE_UNSPECIFIED, ErrorCode.BAD_SIGNATURE);
        assertThat(fixture.queue.takeEnvelopes(new FakeAncestry()))
                .extracting(Envelope::getEndSequence)
                .containsExactly(1L, 2L);
    }

    @Test
    void memberSubmitsOnlyItsOwnRegistrations() throws Exception {
        Bytes revocation = Envelope.signRegistration(
                        ApiFixture.SIGNING_CONTEXT,
                        getMember(0).key(),
                        EntryKind.REVOCATION,
                        gateway.caller().toIdentity())
                .getEncoded();
        assertThat(submitEnvelope(openStream(getMember(1)), revocation)
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(submitEnvelope(openStream(gateway), revocation).getError().getCode())
                .isEqualTo(ErrorCode.FORBIDDEN);
        var stream = openStream(getMember(0));
        assertThat(submitEnvelope(stream, gateway.signInstruction(0, 1).getEncoded())
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(submitEnvelope(stream, revocation).getDisposition()).isEqualTo(EnvelopeResult.Disposition.ACCEPTED);
    }

    @Test
    void closesConnectionAfterTooManyBadSignatures() throws Exception {
        var stream = openStream(gateway);
        Bytes[] envelopes =
                IntStream.range(0, 100).mapToObj(this::signWithWrongKey).toArray(Bytes[]::new);
        assertThat(submitEnvelopes(stream, envelopes)).hasSize(ApiLimits.MAX_BAD_SIGNATURES_PER_CONNECTION);
        assertThat(stream.waitForError().getMessage()).contains("badSignatureCount=16");
        waitUntil(() -> fixture.server.getConnectionCount() == 0);
    }

    @Test
    void endsCallWithTooManyEnvelopesInOneRequest() throws Exception {
        var stream = openStream(gateway);
        stream.getRequestStream()
                .onNext(SubmitRequest.newBuilder()
                        .addAllEnvelopes(Collections.nCopies(ApiMessages.MAX_REQUEST_ENVELOPES + 1, ByteString.EMPTY))
                        .build());
        assertThat(stream.waitForError().getMessage()).contains("envelopeCount=1025");
    }

    private Bytes[] signChain(SigningKey lastKey) {
        Envelope first = gateway.signInstruction(0, 10);
        Envelope second = first.signContinuation(ApiFixture.SIGNING_CONTEXT, gateway.key(), List.of(Bytes.EMPTY));
        Envelope third = second.signContinuation(ApiFixture.SIGNING_CONTEXT, lastKey, List.of(Bytes.EMPTY));
        return new Bytes[] {first.getEncoded(), second.getEncoded(), third.getEncoded()};
    }

    private Bytes signInstruction(SessionId sessionId, long sequence) {
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.V4, EntryKind.INSTRUCTION, /* isOrdered= */ false, gateway.getId(), sessionId);
        Attributes attributes =
                Attributes.NONE.withRequestDigest(sessionId.isNone() ? Bytes.EMPTY : Digest.ZERO.toBytes());
        return signEnvelope(Envelope.createUnsigned(header, sequence, List.of(Bytes.EMPTY), List.of(attributes)));
    }

    private Bytes signEnvelope(Envelope unsigned) {
        return unsigned.copyWithSignature(ApiFixture.SIGNING_CONTEXT, gateway.key())
                .getEncoded();
    }

    /** Bypasses the streams, which would not be read for that long. Returns the first envelope that does not fit. */
    private Bytes fillQueue() {
        int sequence = 0;
        while (tryQueueEnvelope(gateway.signInstruction(sequence, 32 << 10))) {
            sequence++;
        }
        return gateway.signInstruction(sequence, 32 << 10).getEncoded();
    }

    private boolean tryQueueEnvelope(Envelope envelope) {
        return fixture.queue.submitEnvelope(envelope, gateway.caller().memberIndex(), _ -> true, (_, _) -> {})
                == AdmissionResult.ACCEPTED;
    }

    private Bytes signWithWrongKey(int sequence) {
        return new TestCaller(gateway.caller(), READER.key())
                .signInstruction(sequence, 10)
                .getEncoded();
    }

    private ResponseRecorder<SubmitRequest, SubmitResponse> openStream(TestCaller caller) throws SSLException {
        ResponseRecorder<SubmitRequest, SubmitResponse> stream = new ResponseRecorder<>();
        fixture.connectAs(caller).submit(stream);
        return stream;
    }

    private static EnvelopeResult submitEnvelope(ResponseRecorder<SubmitRequest, SubmitResponse> stream, Bytes envelope)
            throws InterruptedException {
        return submitEnvelopes(stream, envelope).getFirst();
    }

    private static List<EnvelopeResult> submitEnvelopes(
            ResponseRecorder<SubmitRequest, SubmitResponse> stream, Bytes... envelopes) throws InterruptedException {
        stream.getRequestStream()
                .onNext(SubmitRequest.newBuilder()
                        .addAllEnvelopes(Arrays.stream(envelopes)
                                .map(ApiMessages::toByteString)
                                .toList())
                        .setReportAcceptance(true)
                        .build());
        return stream.takeResponse().getResultsList();
    }
}
