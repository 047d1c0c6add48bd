package org.nauset.simulator.adversary;

import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.InboxStatus;
import org.nauset.protocol.grpc.ReceiptBatch;

/** The client side of false_response: hides or alters receipts and entries, and gives false hints. */
final class FalseClientResponses implements ServerInterceptor {
    private static final long HINT_EXCESS = 1000;

    private final BooleanSupplier isActive;

    FalseClientResponses(BooleanSupplier isActive) {
        this.isActive = isActive;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return next.startCall(
                new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
                    @Override
                    @SuppressWarnings("unchecked") // falsifyResponse keeps the type.
                    public void sendMessage(R response) {
                        boolean isStream = !call.getMethodDescriptor().getType().serverSendsOneMessage();
                        if (!isActive.getAsBoolean()) {
                            super.sendMessage(response);
                        } else if (!isStream || ThreadLocalRandom.current().nextBoolean()) {
                            super.sendMessage((R) falsifyResponse(Objects.requireNonNull(response)));
                        }
                    }
                },
                headers);
    }

    private static Object falsifyResponse(Object response) {
        return switch (response) {
            case ReceiptBatch batch
            when batch.getProofsCount() > 0 ->
                batch.toBuilder()
                        .setProofs(
                                0,
                                batch.getProofs(0).toBuilder()
                                        .setLeaf(flipLastBit(batch.getProofs(0).getLeaf())))
                        .build();
            case EntryChunk chunk
            when !chunk.getEntries().isEmpty() ->
                chunk.toBuilder().setEntries(flipLastBit(chunk.getEntries())).build();
            case InboxChunk chunk -> falsifyChunk(chunk);
            case InboxStatus status
            when status.getEndOrdinal() > 0 && status.hasHead() ->
                status.toBuilder()
                        .setHead(status.getHead().toBuilder().setEndOrdinal(status.getEndOrdinal() - 1))
                        .build();
            case GatewayStatus status ->
                status.toBuilder()
                        .setLowestOpenSequence(status.getLowestOpenSequence() + HINT_EXCESS)
                        .setNextOrdinal(status.getNextOrdinal() + HINT_EXCESS)
                        .setSessionNumber(status.getSessionNumber() + HINT_EXCESS)
                        .build();
            default -> response;
        };
    }

    /** Reverses the entries, or omits the last one. */
    private static InboxChunk falsifyChunk(InboxChunk chunk) {
        ByteReader reader = new ByteReader(ApiMessages.toBytes(chunk.getEntries()));
        List<Entry> entries = chunk.getEntryIndexesList().stream()
                .map(index -> Entry.read(reader, index))
                .toList();
        List<Entry> altered = entries.size() > 1 && ThreadLocalRandom.current().nextBoolean()
                ? entries.reversed()
                : entries.subList(0, entries.size() - 1);
        return chunk.toBuilder()
                .setEntryCount(Math.min(chunk.getEntryCount(), altered.size()))
                .setEntries(ApiMessages.encodeValue(writer -> altered.forEach(entry -> entry.write(writer))))
                .clearEntryIndexes()
                .addAllEntryIndexes(
                        altered.stream().map(entry -> (int) entry.position()).toList())
                .build();
    }

    private static ByteString flipLastBit(ByteString bytes) {
        byte[] copy = bytes.toByteArray();
        copy[copy.length - 1] ^= 1;
        return ByteString.copyFrom(copy);
    }
}
