package org.nauset.client.internal.transport;

import com.google.common.io.CountingInputStream;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import java.io.InputStream;
import java.util.Objects;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.MessageParser;
import org.nauset.protocol.encoding.MalformedException;

/** Bounds what a validator's response can cost the event loop, which serves all links. A violation fails the call as UNAVAILABLE. */
record ResponseMarshaller<R>(PrototypeMarshaller<R> original) implements MethodDescriptor.Marshaller<R> {
    /** A page of 4,096 clients has the most fields: six each. */
    private static final int MAX_FIELD_COUNT = 1 << 15;

    /** Besides as many bytes again as the known fields have, this leaves room for the fields of later releases. */
    private static final int MAX_UNKNOWN_BYTES = 4096;

    /** A gateway's status has at most 128 KiB, with the largest sequence window. */
    private static final int MAX_STATUS_BYTES = 256 << 10;

    static <Q, R> MethodDescriptor<Q, R> wrapMethod(MethodDescriptor<Q, R> method) {
        return method.toBuilder(method.getRequestMarshaller(), new ResponseMarshaller<>((PrototypeMarshaller<R>)
                        method.getResponseMarshaller()))
                .build();
    }

    /** The transport refuses a larger response before it buffers it. */
    static int getMaxResponseBytes(MethodDescriptor<?, ?> method) {
        return switch (Objects.requireNonNull(method.getBareMethodName())) {
            case "ReadEntries", "ReadInbox", "FindEntry", "GetEpochs", "GetForkProofs", "GetReconfiguration" ->
                ApiMessages.MAX_MESSAGE_BYTES;
            case "Submit", "WatchReceipts", "ListClients", "ProveFreshness", "GetDirectory" ->
                2 * ApiMessages.TARGET_MESSAGE_BYTES;
            default -> MAX_STATUS_BYTES;
        };
    }

    @Override
    public InputStream stream(R response) {
        return original.stream(response);
    }

    @Override
    public R parse(InputStream stream) {
        CountingInputStream counted = new CountingInputStream(stream);
        Message response = MessageParser.parseMessage(
                (Message) Objects.requireNonNull(original.getMessagePrototype()), counted, MAX_FIELD_COUNT);
        MalformedException.checkRange(
                "responseBytes", counted.getCount(), 0, 2L * response.getSerializedSize() + MAX_UNKNOWN_BYTES);
        return original.getMessageClass().cast(response);
    }
}
