package org.nauset.validator.api;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Supplier;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.MessageParser;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/** Replaces gRPC's parsing of requests, which has no bound on memory, and logs a stack trace for each failure. */
final class RequestParsing {
    /** No request has more than three fields besides envelopes; the rest is for the fields of later releases. */
    private static final int MAX_FIELD_COUNT = 64;

    private RequestParsing() {}

    /** The methods of the result end a call with MALFORMED if a request is undecodable or has too many fields. */
    static ServerServiceDefinition wrapService(ServerServiceDefinition service) {
        ServerServiceDefinition.Builder builder =
                ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
        service.getMethods().forEach(method -> builder.addMethod(wrapMethod(method)));
        return builder.build();
    }

    @SuppressWarnings("unchecked") // Only the listener of a call receives its requests.
    private static <Q, R> ServerMethodDefinition<Supplier<Q>, R> wrapMethod(ServerMethodDefinition<Q, R> method) {
        MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
        return ServerMethodDefinition.create(
                descriptor.toBuilder(new RequestMarshaller<>(descriptor), descriptor.getResponseMarshaller())
                        .build(),
                (call, headers) -> new RequestListener<>(
                        call, method.getServerCallHandler().startCall((ServerCall<Q, R>) (Object) call, headers)));
    }

    /** Parses at once, and leaves a failure for the listener to catch. */
    private record RequestMarshaller<Q>(MethodDescriptor<Q, ?> method)
            implements MethodDescriptor.Marshaller<Supplier<Q>> {
        @Override
        public InputStream stream(Supplier<Q> request) {
            return method.streamRequest(request.get());
        }

        @Override
        public Supplier<Q> parse(InputStream stream) {
            PrototypeMarshaller<Q> marshaller = (PrototypeMarshaller<Q>) method.getRequestMarshaller();
            int maxEnvelopeCount = method.getType().clientSendsOneMessage() ? 0 : ApiMessages.MAX_REQUEST_ENVELOPES;
            try {
                Q request = marshaller
                        .getMessageClass()
                        .cast(MessageParser.parseMessage(
                                (Message) Objects.requireNonNull(marshaller.getMessagePrototype()),
                                stream,
                                MAX_FIELD_COUNT + maxEnvelopeCount));
                return () -> request;
            } catch (MalformedException exception) {
                return () -> {
                    throw exception;
                };
            }
        }
    }

    private static final class RequestListener<Q> extends ServerCall.Listener<Supplier<Q>> {
        private final ServerCall<?, ?> call;
        private final CallSession session = CallSession.getCurrent();
        private ServerCall.Listener<Q> delegate;
        private boolean isRefused;

        RequestListener(ServerCall<?, ?> call, ServerCall.Listener<Q> delegate) {
            this.call = call;
            this.delegate = delegate;
        }

        @Override
        public void onMessage(Supplier<Q> parsedRequest) {
            Q request;
            try {
                request = parsedRequest.get();
            } catch (MalformedException exception) {
                refuseCall(ApiErrors.createError(ErrorCode.MALFORMED, String.valueOf(exception.getMessage())));
                return;
            }
            delegate.onMessage(request);
        }

        @Override
        public void onHalfClose() {
            delegate.onHalfClose();
        }

        @Override
        public void onCancel() {
            delegate.onCancel();
        }

        @Override
        public void onComplete() {
            delegate.onComplete();
        }

        @Override
        public void onReady() {
            delegate.onReady();
        }

        /** The service sees a cancellation, so it sends nothing more. */
        private void refuseCall(ApiError error) {
            if (!isRefused) {
                isRefused = true;
                delegate.onCancel();
                delegate = new ServerCall.Listener<>() {};
                session.recordRefusal(error);
                call.close(ApiErrors.toStatus(error), ApiErrors.toTrailers(error));
            }
        }
    }
}
