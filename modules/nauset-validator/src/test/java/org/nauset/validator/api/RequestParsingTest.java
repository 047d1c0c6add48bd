package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.HexFormat;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.WatchReceiptsRequest;

/** Requests that no generated client sends. */
final class RequestParsingTest {
    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    @ParameterizedTest
    @CsvSource({"ff, 1, undecodable", "7b7c, 1, group", "7800, 100000, fieldCount"})
    void refusesARevokedKeysUndecodableOrPaddedQuery(String hex, int repeatCount, String expectedCause)
            throws Exception {
        fixture.revokeClient(getGateway(0));
        ApiError error = sendRequest(NausetGrpc.getGetEpochsMethod(), hex.repeat(repeatCount))
                .waitForError();
        assertThat(error.getCode()).isEqualTo(ErrorCode.MALFORMED);
        assertThat(error.getMessage()).contains(expectedCause);
        waitUntil(() -> fixture.getBufferedBytes(0) == 0);
    }

    @Test
    void refusesAMillionEnvelopesBeforeParsingThem() throws Exception {
        ApiError error = sendRequest(NausetGrpc.getSubmitMethod(), "0a0100".repeat(1_000_000))
                .waitForError();
        assertThat(error.getCode()).isEqualTo(ErrorCode.MALFORMED);
        assertThat(error.getMessage()).contains("fieldCount");
    }

    @Test
    void ignoresTheUnknownFieldsOfALaterRelease() throws Exception {
        assertThat(sendRequest(NausetGrpc.getGetStatusMethod(), "7801720100")
                        .takeResponse()
                        .getMutedValidatorsList())
                .containsExactly(3);
    }

    @Test
    void closesAConnectionThatKeepsResettingStreams() throws Exception {
        NausetStub stub = fixture.connectAs(getGateway(0));
        var watcher = ApiFixture.startCall(stub::watchReceipts, WatchReceiptsRequest.getDefaultInstance());
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 1);
        waitUntil(() -> {
            for (int callIndex = 0; callIndex < 200; callIndex++) {
                var call = stub.getChannel().newCall(NausetGrpc.getSubmitMethod(), CallOptions.DEFAULT);
                call.start(new ClientCall.Listener<>() {}, new Metadata());
                call.cancel("test", null);
            }
            return fixture.server.getReceiptStreamCount() == 0;
        });
        assertThat(watcher.waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private <T> ResponseRecorder<InputStream, T> sendRequest(MethodDescriptor<?, T> method, String hex)
            throws Exception {
        MethodDescriptor.Marshaller<InputStream> marshaller = new MethodDescriptor.Marshaller<>() {
            @Override
            public InputStream stream(InputStream value) {
                return value;
            }

            @Override
            public InputStream parse(InputStream stream) {
                return stream;
            }
        };
        ResponseRecorder<InputStream, T> recorder = new ResponseRecorder<>();
        ClientCalls.asyncServerStreamingCall(
                fixture.connectAs(getGateway(0))
                        .getChannel()
                        .newCall(
                                method.toBuilder(marshaller, method.getResponseMarshaller())
                                        .build(),
                                CallOptions.DEFAULT),
                new ByteArrayInputStream(HexFormat.of().parseHex(hex)),
                recorder);
        return recorder;
    }
}
