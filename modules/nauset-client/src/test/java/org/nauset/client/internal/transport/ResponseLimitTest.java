package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.client.ClientException;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.SubmitResponse;

class ResponseLimitTest {
    static Stream<Named<List<SubmitResponse>>> listExcessiveResponses() {
        return Stream.of(
                Named.of(
                        "unknown group",
                        padResponse(UnknownFieldSet.Field.newBuilder().addGroup(UnknownFieldSet.getDefaultInstance()))),
                Named.of(
                        "unknown bytes",
                        padResponse(UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(ByteString.copyFrom(new byte[100_000])))),
                Named.of(
                        "empty results",
                        List.of(SubmitResponse.newBuilder()
                                .addAllResults(Collections.nCopies(100_000, EnvelopeResult.getDefaultInstance()))
                                .build())),
                Named.of("empty responses", Collections.nCopies(100, SubmitResponse.getDefaultInstance())));
    }

    @ParameterizedTest
    @MethodSource("listExcessiveResponses")
    void failsTheLink(List<SubmitResponse> responses) throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            cluster.getValidator(0).extraResponses = responses;
            GatewayPorts ports = new NetworkGatewayPorts(cluster.getContext(), cluster.getGatewayCredentials(0));
            Envelope envelope = Envelope.createUnsigned(
                    EntryKind.INSTRUCTION, false, ports.getIdentity().computeId(), 0, List.of(Bytes.EMPTY));
            CompletableFuture<ClientException> failure = new CompletableFuture<>();
            GatewayConnection.Listener listener = new GatewayConnection.Listener() {
                @Override
                public void handleFailure(ClientException error) {
                    failure.complete(error);
                }
            };

            ports.scheduleTask(
                    0,
                    () -> ports.openConnection(0, listener)
                            .sendEnvelopes(List.of(envelope), CreditRequest.getDefaultInstance()));

            assertThat(failure)
                    .succeedsWithin(FakeCluster.TIMEOUT)
                    .satisfies(error -> assertThat(error).hasMessageStartingWith("UNAVAILABLE"));
        }
    }

    private static List<SubmitResponse> padResponse(UnknownFieldSet.Field.Builder field) {
        return List.of(SubmitResponse.newBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(100, field.build())
                        .build())
                .build());
    }
}
