package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.validator.api.ApiFixture.TestCaller;
import org.nauset.validator.submission.FakeAncestry;

final class StreamCreditTest {
    private static final int PAYLOAD_BYTES = 300;

    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    private final TestCaller gateway = ApiFixture.getGateway(1);

    @Test
    void answersARequestForCreditOnceTheWindowHasRoom() throws Exception {
        assertThat(requestInitialCredit()).isPositive();
        fillWindow();
        ResponseRecorder<SubmitRequest, SubmitResponse> stream = openStream();

        stream.getRequestStream()
                .onNext(createRequest(0)
                        .setCreditRequest(CreditRequest.newBuilder().setCost(1000))
                        .build());

        Credit.Builder expected = Credit.newBuilder().setSupply(Credit.Supply.SCARCE);
        assertThat(stream.takeResponse().getCredit())
                .isEqualTo(expected.setLimit(428).build());
        assertThat(requestInitialCredit()).isZero();
        emptyWindow();
        assertThat(stream.takeResponse().getCredit())
                .isEqualTo(expected.setLimit(1428).build());
    }

    @Test
    void readsAnOverdrawnStreamAgainOnlyOnceTheWindowHasRoom() throws Exception {
        fillWindow();
        ResponseRecorder<SubmitRequest, SubmitResponse> firstStream = openStream();
        sendEnvelope(firstStream, 0);
        assertAcceptance(firstStream);
        // The shortage has begun, so this stream starts without credit.
        ResponseRecorder<SubmitRequest, SubmitResponse> stream = openStream();
        sendEnvelope(stream, 1);
        assertAcceptance(stream);
        int memberIndex = gateway.caller().memberIndex();

        sendEnvelope(stream, 2);

        ApiFixture.waitUntil(() -> fixture.getBufferedBytes(memberIndex) >= PAYLOAD_BYTES);
        assertThat(fixture.server.getCounters().getReceivedEnvelopeCount(memberIndex))
                .isEqualTo(2);
        emptyWindow();
        assertAcceptance(stream);
    }

    private void sendEnvelope(ResponseRecorder<SubmitRequest, SubmitResponse> stream, long sequence) {
        stream.getRequestStream()
                .onNext(createRequest(sequence)
                        .setReportAcceptance(true)
                        .setCreditRequest(CreditRequest.getDefaultInstance())
                        .build());
    }

    private static void assertAcceptance(ResponseRecorder<SubmitRequest, SubmitResponse> stream)
            throws InterruptedException {
        SubmitResponse response = stream.takeResponse();
        while (response.hasCredit()) {
            response = stream.takeResponse();
        }
        assertThat(response.getResults(0).getDisposition()).isEqualTo(EnvelopeResult.Disposition.ACCEPTED);
    }

    private SubmitRequest.Builder createRequest(long sequence) {
        return SubmitRequest.newBuilder()
                .addEnvelopes(ApiMessages.toByteString(
                        gateway.signInstruction(sequence, PAYLOAD_BYTES).getEncoded()));
    }

    private long requestInitialCredit() throws Exception {
        return ApiFixture.startCall(
                        fixture.connectAs(gateway)::getGatewayStatus, GetGatewayStatusRequest.getDefaultInstance())
                .takeResponse()
                .getInitialCredit();
    }

    private ResponseRecorder<SubmitRequest, SubmitResponse> openStream() throws SSLException {
        ResponseRecorder<SubmitRequest, SubmitResponse> stream = new ResponseRecorder<>();
        fixture.connectAs(gateway).submit(stream);
        return stream;
    }

    /** With 2 MB of another member, which one unit holds. */
    private void fillWindow() {
        TestCaller other = ApiFixture.getGateway(2);
        for (int sequence = 0; sequence < 67; sequence++) {
            fixture.queue.submitEnvelope(
                    other.signInstruction(sequence, 30_000), other.caller().memberIndex(), _ -> true, (_, _) -> {});
        }
    }

    private void emptyWindow() {
        List<Envelope> unit = fixture.queue.takeEnvelopes(new FakeAncestry());
        fixture.queue.completeEnvelopes(unit, Collections.nCopies(unit.size(), EnvelopeOutcome.FINAL));
        fixture.queue.recordFinalEntries(List.of());
    }
}
