package org.nauset.simulator.adversary;

import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;

/** Drops and refuses submitted envelopes, falsifies credit, and withholds receipts and entries, as a {@link ClientTreatment} decides. */
record ServiceDenial(ClientTreatment treatment) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        DeniedCall<Q, R> deniedCall = new DeniedCall<>(call, treatment);
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
                next.startCall(deniedCall, headers)) {
            @Override
            @SuppressWarnings("unchecked") // filterRequest keeps the type.
            public void onMessage(Q message) {
                super.onMessage(
                        message instanceof SubmitRequest request ? (Q) deniedCall.filterRequest(request) : message);
            }
        };
    }

    /** Both the service and the filter send on it. */
    private static final class DeniedCall<Q, R> extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
        private final ClientTreatment treatment;
        private boolean hasSentHeaders;
        private boolean hasWithheldMessage;
        private boolean isClosed;

        DeniedCall(ServerCall<Q, R> call, ClientTreatment treatment) {
            super(call);
            this.treatment = treatment;
        }

        @Override
        public synchronized void sendHeaders(Metadata headers) {
            if (!hasSentHeaders) {
                hasSentHeaders = true;
                super.sendHeaders(headers);
            }
        }

        @Override
        public synchronized void sendMessage(R response) {
            if ((response instanceof ReceiptBatch || response instanceof EntryChunk || response instanceof InboxChunk)
                    && treatment.withholdsReceipts()) {
                hasWithheldMessage = true;
            } else if (!isClosed) {
                sendHeaders(new Metadata());
                super.sendMessage(falsifyCredit(response));
            }
        }

        @SuppressWarnings("unchecked") // The result has the type of response.
        private R falsifyCredit(R response) {
            return response instanceof SubmitResponse submit && submit.hasCredit()
                    ? (R) submit.toBuilder()
                            .setCredit(treatment.falsifyCredit(submit.getCredit()))
                            .build()
                    : response;
        }

        @Override
        public synchronized void close(Status status, Metadata trailers) {
            isClosed = true;
            if (!hasWithheldMessage) {
                super.close(status, trailers);
            }
        }

        @SuppressWarnings("unchecked") // The response type of a call that receives a SubmitRequest.
        SubmitRequest filterRequest(SubmitRequest request) {
            SubmitRequest.Builder filtered = request.toBuilder().clearEnvelopes();
            SubmitResponse.Builder refusals = SubmitResponse.newBuilder();
            for (ByteString encoded : request.getEnvelopesList()) {
                Envelope envelope = Envelope.decode(ApiMessages.toBytes(encoded));
                ApiError error = treatment.findFalseRefusal(envelope);
                if (error != null) {
                    refusals.addResults(
                            ApiMessages.createRejection(envelope, EnvelopeResult.Disposition.REFUSED, error));
                }
                if (!treatment.dropsEnvelope(envelope)) {
                    filtered.addEnvelopes(encoded);
                }
            }
            if (refusals.getResultsCount() > 0) {
                sendMessage((R) refusals.build());
            }
            return filtered.build();
        }
    }
}
