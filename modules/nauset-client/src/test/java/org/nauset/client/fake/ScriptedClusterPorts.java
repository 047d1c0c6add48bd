package org.nauset.client.fake;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.SubmitResponse;

/** Sixteen validators in simulated time, so f is 5, with one gateway's entries. Receipt streams are slower than other calls. */
public final class ScriptedClusterPorts extends StalledClusterPorts {
    public enum Fault {
        NONE,
        DOWN,
        /** Accepts connections, and never answers. */
        FROZEN,
        /** Reports that it is not current. */
        STALE,
        /** Denies every entry, and streams them all the same. */
        DENYING,
        /** Denies each receipt just before the timeout of its lookup. */
        SLOW_DENYING,
        /** Takes 1 s for each lookup. */
        SLOW_LOOKUPS,
        /** Denies the receipts of even numbers, and fails the other lookups. */
        FAILING_ODD_LOOKUPS,
        /** Reports 1,000 further entries, and denies every receipt. */
        EXAGGERATING,
        /** Has none of the entries. */
        LAGGING,
        /** Answers status calls and accepts everything, but reaches no peer. */
        CUT_OFF,
        /** Answers status calls after 3 s, and orders nothing. */
        SATURATED,
        /** Closes each new connection after 10 s in its queue of handshakes. */
        HANDSHAKE_QUEUE_FULL,
        /** Serves everything, except that a connection's status calls after the first time out. */
        STATUS_QUEUE_FULL,
        /** Streams one receipt per 40 s, whose parts arrive steadily. */
        SLOW_STREAM,
        /** Sends parts of a message that never ends. */
        ENDLESS_MESSAGE,
        /** Reports its entries, and streams none. */
        WITHHOLDING,
        /** Grants credit only after 0.5 s. Afterwards, only a reply to a request restores standing credit. */
        SCARCE,
        PRUNED
    }

    private static final long STREAM_DELAY_MILLIS = 300;
    private static final long PRUNED_DELAY_MILLIS = 500;
    private static final long LOOKUP_TIMEOUT_MILLIS = 5000;

    private final List<Receipt> receipts = new ArrayList<>();
    private final List<Long> sentSequences = new ArrayList<>();
    private final List<Integer> recipients = new ArrayList<>();
    private final Map<Long, Receipt> receiptsBySequence = new HashMap<>();
    private boolean isRevoked;
    private boolean hasLookupDelays;
    private int slowPartCount;
    private int prunedCount;
    private final Map<Integer, Fault> faults = new HashMap<>();

    /** The connections with a lower number deliver nothing any more. */
    private int firstLiveConnection;

    public ScriptedClusterPorts() {}

    public ScriptedClusterPorts(int protocolVersion) {
        super(protocolVersion);
    }

    public void setFault(Fault fault, int firstIndex, int endIndex) {
        IntStream.range(firstIndex, endIndex).forEach(index -> faults.put(index, fault));
    }

    /** As with real validators, PRUNED then takes 0.5 s more, and a lookup at a frozen one times out. */
    public void enableLookupDelays() {
        hasLookupDelays = true;
    }

    /** The open connections stop forwarding, without a reset. */
    public void dropConnectionState() {
        firstLiveConnection = listDialedValidators().size();
    }

    /** Does nothing if the number is final or the gateway is revoked. */
    public void addEntry(EntryKind kind, long sequence, Bytes payload) {
        addEntry(kind, sequence, payload, Attributes.NONE);
    }

    private void addEntry(EntryKind kind, long sequence, Bytes payload, Attributes attributes) {
        if ((!kind.isRegistration() && findReceipt(sequence).isPresent()) || isRevoked) {
            return;
        }
        int ordinal = receipts.size();
        EntryLeaf leaf = new EntryLeaf(
                getCommittee().getWireFormat(),
                ordinal,
                kind,
                0,
                Digest.ZERO,
                ordinal,
                sequence,
                EntryLeaf.computePayloadDigest(payload),
                attributes);
        BlockHeader header = new BlockHeader(
                ordinal + 1L, Digest.ZERO, ordinal, 1, 0, Digest.ZERO, Digest.ZERO, getMillis(), Digest.ZERO, 0);
        receipts.add(new Receipt(
                leaf, Bytes.EMPTY, new Checkpoint(header, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES]))));
        isRevoked = kind == EntryKind.REVOCATION;
        if (!kind.isRegistration()) {
            receiptsBySequence.put(sequence, receipts.get(ordinal));
        }
    }

    /** One element per copy of an instruction. */
    public List<Long> listSentSequences() {
        return List.copyOf(sentSequences);
    }

    /** The validator of each copy of an envelope. */
    public List<Integer> listRecipients() {
        return List.copyOf(recipients);
    }

    /** Validators with the fault PRUNED refuse the streams below this ordinal, and always those from 0. */
    public void setPrunedCount(int prunedCount) {
        this.prunedCount = prunedCount;
    }

    /** What all slow streams have sent; a receipt has 40 parts. */
    public int getSlowPartCount() {
        return slowPartCount;
    }

    public int getEntryCount() {
        return receipts.size();
    }

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        return new Connection(validatorIndex, listener, super.openConnection(validatorIndex, listener));
    }

    private Optional<Receipt> findReceipt(long sequence) {
        return Optional.ofNullable(receiptsBySequence.get(sequence));
    }

    private final class Connection implements GatewayConnection {
        private final int connectionNumber = listDialedValidators().size() - 1;
        private final int validatorIndex;
        private final Listener listener;
        private final GatewayConnection countedConnection;
        private int streamCount;
        private int statusCount;
        private boolean isClosed;
        private boolean lacksCredit;

        Connection(int validatorIndex, Listener listener, GatewayConnection countedConnection) {
            this.validatorIndex = validatorIndex;
            this.listener = listener;
            this.countedConnection = countedConnection;
        }

        @Override
        public void requestStatus() {
            if (getFault() == Fault.HANDSHAKE_QUEUE_FULL) {
                scheduleReply(
                        10_000,
                        () -> listener.handleFailure(new ClientException(ErrorCode.UNAVAILABLE, "test")),
                        listener::handleFailure);
                return;
            }
            if (statusCount++ > 0 && getFault() == Fault.STATUS_QUEUE_FULL) {
                scheduleReply(STATUS_TIMEOUT_MILLIS, () -> listener.handleStatus(null), listener::handleFailure);
                return;
            }
            lacksCredit |= getFault() == Fault.SCARCE;
            long lowestOpenSequence = 0;
            while (findReceipt(lowestOpenSequence).isPresent()) {
                lowestOpenSequence++;
            }
            long excess = getFault() == Fault.EXAGGERATING ? 1000 : 0;
            GatewayStatus status = switch (getFault()) {
                case STALE -> null;
                case DENYING, LAGGING -> GatewayStatus.getDefaultInstance();
                case SCARCE -> GatewayStatus.newBuilder().setInitialCredit(0).build();
                default ->
                    GatewayStatus.newBuilder()
                            .setLowestOpenSequence(lowestOpenSequence + excess)
                            .setNextOrdinal(receipts.size() + excess)
                            .build();
            };
            scheduleReply(
                    getFault() == Fault.SATURATED ? 3000 : 1,
                    () -> listener.handleStatus(status),
                    listener::handleFailure);
            if (connectionNumber < firstLiveConnection) {
                scheduleTask(STATUS_TIMEOUT_MILLIS, () -> {
                    if (!isClosed) {
                        listener.handleStatus(null);
                    }
                });
            }
        }

        /** No lie is a valid proof, so a liar can only refuse or withhold it. */
        @Override
        public void requestFreshHeight(Consumer<Long> heightHandler, Consumer<ClientException> errorHandler) {
            scheduleReply(
                    1,
                    () -> {
                        switch (getFault()) {
                            case STALE, EXAGGERATING ->
                                errorHandler.accept(new ClientException(ErrorCode.UNAVAILABLE, "test"));
                            case DENYING, LAGGING, CUT_OFF -> {}
                            default -> heightHandler.accept((long) receipts.size());
                        }
                    },
                    errorHandler);
        }

        @Override
        public void sendEnvelopes(List<Envelope> envelopes, CreditRequest creditRequest) {
            envelopes.forEach(envelope -> LongStream.range(envelope.getFirstSequence(), envelope.getEndSequence())
                    .forEach(sentSequences::add));
            envelopes.forEach(envelope -> recipients.add(validatorIndex));
            if (getFault() == Fault.SATURATED || getFault() == Fault.CUT_OFF) {
                return;
            }
            if (lacksCredit) {
                lacksCredit = getFault() == Fault.SCARCE;
                Credit credit = Credit.newBuilder()
                        .setLimit(lacksCredit ? creditRequest.getCost() : Long.MAX_VALUE)
                        .setSupply(lacksCredit ? Credit.Supply.SCARCE : Credit.Supply.STANDING)
                        .build();
                scheduleReply(
                        lacksCredit ? 500 : 1,
                        () -> listener.handleResponse(
                                SubmitResponse.newBuilder().setCredit(credit).build()),
                        listener::handleFailure);
            }
            scheduleReply(
                    1,
                    () -> envelopes.forEach(envelope -> {
                        for (int index = 0; index < envelope.getPayloads().size(); index++) {
                            addEntry(
                                    envelope.getKind(),
                                    envelope.getFirstSequence() + index,
                                    envelope.getPayloads().get(index),
                                    envelope.getAttributes(index));
                        }
                    }),
                    listener::handleFailure);
        }

        @Override
        public void startReceipts(long fromOrdinal) {
            if (getFault() == Fault.SLOW_STREAM || getFault() == Fault.ENDLESS_MESSAGE) {
                streamSlowly(++streamCount, (int) fromOrdinal, 1);
            } else {
                streamReceipts(++streamCount, (int) fromOrdinal);
            }
        }

        @Override
        public void stopReceipts() {
            streamCount++;
        }

        @Override
        public void requestReceipt(
                long sequence, Consumer<Receipt> receiptHandler, Consumer<ClientException> errorHandler) {
            Optional<Receipt> receipt = findReceipt(sequence);
            Fault fault = getFault();
            ErrorCode code = fault == Fault.STALE || (fault == Fault.FAILING_ODD_LOOKUPS && sequence % 2 == 1)
                    ? ErrorCode.UNAVAILABLE
                    : fault == Fault.PRUNED && receipt.isPresent() ? ErrorCode.PRUNED : ErrorCode.NOT_FOUND;
            if (hasLookupDelays && fault == Fault.FROZEN) {
                scheduleTask(LOOKUP_TIMEOUT_MILLIS, () -> {
                    if (!isClosed) {
                        errorHandler.accept(new ClientException(ErrorCode.UNAVAILABLE, "test"));
                    }
                });
            }
            scheduleReply(
                    switch (fault) {
                        case SLOW_LOOKUPS -> 1000;
                        case SLOW_DENYING -> LOOKUP_TIMEOUT_MILLIS - 100;
                        default -> hasLookupDelays && code == ErrorCode.PRUNED ? PRUNED_DELAY_MILLIS : 1;
                    },
                    () -> receipt.filter(found -> fault == Fault.NONE || fault == Fault.SLOW_LOOKUPS)
                            .ifPresentOrElse(
                                    receiptHandler, () -> errorHandler.accept(new ClientException(code, "test"))),
                    errorHandler);
        }

        @Override
        public void close() {
            isClosed = true;
            countedConnection.close();
        }

        private void streamReceipts(int streamNumber, int fromOrdinal) {
            scheduleReply(
                    STREAM_DELAY_MILLIS + (hasLookupDelays && getFault() == Fault.PRUNED ? PRUNED_DELAY_MILLIS : 0),
                    () -> {
                        if (streamNumber != streamCount
                                || getFault() == Fault.WITHHOLDING
                                || getFault() == Fault.CUT_OFF) {
                            return;
                        }
                        if (getFault() == Fault.PRUNED && fromOrdinal < Math.max(1, prunedCount)) {
                            listener.handleFailure(new ClientException(ErrorCode.PRUNED, "test"));
                            return;
                        }
                        int ordinal = fromOrdinal;
                        for (; getFault() != Fault.LAGGING && ordinal < receipts.size() && !isClosed; ordinal++) {
                            listener.handleReceipts(List.of(receipts.get(ordinal)), ordinal + 1L);
                        }
                        streamReceipts(streamNumber, ordinal);
                    },
                    listener::handleFailure);
        }

        private void streamSlowly(int streamNumber, int ordinal, int partCount) {
            scheduleReply(
                    1000,
                    () -> {
                        if (streamNumber != streamCount || ordinal >= receipts.size()) {
                            return;
                        }
                        slowPartCount++;
                        listener.handleStreamProgress();
                        boolean isComplete = partCount % 40 == 0 && getFault() == Fault.SLOW_STREAM;
                        if (isComplete && !isClosed) {
                            listener.handleReceipts(List.of(receipts.get(ordinal)), ordinal + 1L);
                        }
                        streamSlowly(streamNumber, ordinal + (isComplete ? 1 : 0), partCount + 1);
                    },
                    listener::handleFailure);
        }

        private void scheduleReply(long delayMillis, Runnable reply, Consumer<ClientException> errorHandler) {
            scheduleTask(delayMillis, () -> {
                if (isClosed || getFault() == Fault.FROZEN || connectionNumber < firstLiveConnection) {
                    return;
                }
                if (getFault() == Fault.DOWN) {
                    errorHandler.accept(new ClientException(ErrorCode.UNAVAILABLE, "test"));
                } else {
                    reply.run();
                }
            });
        }

        private Fault getFault() {
            return faults.getOrDefault(validatorIndex, Fault.NONE);
        }
    }
}
