package org.nauset.client.gateway;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.GuardedFuture;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.transport.NetworkGatewayPorts;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.InstructionSealer;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Submits instructions under one gateway key, and follows each to a verified receipt through crashes, censorship and
 * overload of validators. Thread-safe. Use each key in one Gateway at a time.
 *
 * <p>No method blocks, except as {@link #sealInstruction} says, and before it refuses an instruction that a later epoch may permit.
 * A quorum then confirms the epoch first, and the error is UNAVAILABLE without one, or in a callback.
 *
 * <p>A submit method that throws has signed nothing, so that instruction will never become final. Payloads are copied.
 */
public final class Gateway implements AutoCloseable {
    private final InstructionChecker checker;
    private final InstructionTable table;
    private final GatewayDriver driver;
    private final GatewayPorts ports;
    private final List<Submission> resumedSubmissions = new ArrayList<>();

    /** Null in a simulation. */
    private final @Nullable InstructionSealer sealer;

    private Gateway(
            GatewayPorts ports,
            InstructionChecker checker,
            InstructionTable table,
            GatewayDriver driver,
            @Nullable InstructionSealer sealer) {
        this.checker = checker;
        this.sealer = sealer;
        this.table = table;
        this.driver = driver;
        this.ports = ports;
    }

    /**
     * @param receiptListener gets each of the gateway's receipts from start.nextOrdinal() on, in ordinal order, exactly
     *     once, before the matching outcome completes. It runs on an event loop and must not block. If it throws, the
     *     gateway closes, so that no later receipt is delivered.
     */
    public static Gateway open(
            ClientContext context,
            Credentials credentials,
            GatewaySettings settings,
            GatewayStart start,
            Consumer<Receipt> receiptListener) {
        return open(
                createPorts(context, credentials),
                settings.adaptToKey(credentials.getKey()),
                start,
                receiptListener,
                new InstructionSealer(context, credentials));
    }

    /** Runs a gateway in a simulation. Like the internal packages, this method may change in any release. */
    public static Gateway open(
            GatewayPorts ports, GatewaySettings settings, GatewayStart start, Consumer<Receipt> receiptListener) {
        return open(ports, settings, start, receiptListener, null);
    }

    private static Gateway open(
            GatewayPorts ports,
            GatewaySettings settings,
            GatewayStart start,
            Consumer<Receipt> receiptListener,
            @Nullable InstructionSealer sealer) {
        InstructionChecker checker = new InstructionChecker(ports, sealer);
        Map<Long, PreparedInstruction> resent = new HashMap<>(start.resentInstructions());
        start.resentPayloads()
                .forEach((sequence, payload) -> resent.put(
                        sequence,
                        preparePublic(checker, payload, start.resentDeadlines().get(sequence))));
        resent.values().forEach(checker::checkResumed);
        ProtocolParameters parameters = ports.getCommittee().parameters();
        InstructionTable table = new InstructionTable(settings, parameters.sequenceWindow(), start.nextSequence());
        GatewayDriver driver = new GatewayDriver(ports, settings, table, start, receiptListener);
        Gateway gateway = new Gateway(ports, checker, table, driver, sealer);
        Set<Long> openSequences = new TreeSet<>(resent.keySet());
        openSequences.addAll(start.cancelledSequences());
        // The table is complete before the receipt stream starts, or a receipt could miss its instruction.
        List<PendingInstruction> resumed = openSequences.stream()
                .map(sequence -> table.addInstruction(createResumed(sequence, resent.get(sequence))))
                .toList();
        driver.start();
        for (PendingInstruction instruction : resumed) {
            driver.addRequest(instruction, start.cancelledSequences().contains(instruction.sequence));
            gateway.resumedSubmissions.add(instruction.toSubmission());
        }
        return gateway;
    }

    /**
     * Submits payload under the next sequence number. Another process's entry with that number gives CONFLICT, even if its payload is equal.
     * If a receipt of an earlier process has raised the next number, the call also cancels the unused numbers in between.
     *
     * @throws ClientException OVERLOADED at the in-flight limit, MALFORMED if the payload is too large, REVOKED, or
     *     UNAVAILABLE if the gateway is closed
     */
    public Submission submit(Bytes payload) {
        return submit(payload, sequence -> {});
    }

    /**
     * Like {@link #submit(Bytes)}, but the instruction is never final in a block with a time after deadline; its outcome is
     * then EXPIRED. A FINAL receipt can still arrive later.
     *
     * @param deadline null for none. A resent sequence number must keep its deadline.
     */
    public Submission submit(Bytes payload, @Nullable Instant deadline) {
        return submit(payload, deadline, sequence -> {});
    }

    /**
     * Like {@link #submit(Bytes)}, and calls sequenceRecorder on this thread before anything is signed, so that the
     * application can save the number. If it throws, the number is cancelled and the exception propagates.
     */
    public Submission submit(Bytes payload, LongConsumer sequenceRecorder) {
        return submit(payload, null, sequenceRecorder);
    }

    /** Combines {@link #submit(Bytes, Instant)} and {@link #submit(Bytes, LongConsumer)}. */
    public Submission submit(Bytes payload, @Nullable Instant deadline, LongConsumer sequenceRecorder) {
        return submit(preparePublic(checker, payload, deadline), sequenceRecorder);
    }

    /** Like {@link #submit(Bytes)}, for the result of {@link #sealInstruction}, whose exceptions it also has. */
    public Submission submit(Instruction instruction) {
        return submit(sealInstruction(instruction), sequence -> {});
    }

    /**
     * Checks the recipients and seals the payload, unless the instruction is public or unsealed. It signs nothing. It waits for
     * a round trip at the context's first call and after a member has published a key, and for the next block before it
     * refuses a recipient. In a callback it throws UNAVAILABLE instead.
     *
     * @throws ClientException MALFORMED if a recipient is no member, a party has no encryption key or the payload is too large;
     *     UNAVAILABLE if the cluster does not answer in several seconds
     */
    public PreparedInstruction sealInstruction(Instruction instruction) {
        checker.checkPlaintext(instruction.payload());
        PreparedInstruction prepared = getSealer().waitForPreparation(instruction);
        checker.checkNew(prepared, getSealer().computeOverheadBytes(instruction));
        return prepared;
    }

    /**
     * Returns what an application saves for one payment: the result of {@link #sealInstruction} with a random request digest. Only
     * an entry with that digest is FINAL for it, also under a supplied or resumed number. So call it once per payment, and pass
     * the saved result to every repetition.
     */
    public PreparedInstruction prepareInstruction(Instruction instruction) {
        PreparedInstruction sealed = sealInstruction(instruction);
        return new PreparedInstruction(
                sealed.gatewayId(), sealed.attributes().withRequestDigest(ports.drawRequestDigest()), sealed.payload());
    }

    /** Like {@link #submit(Bytes, LongConsumer)}. The application saves prepared together with the number. */
    public Submission submit(PreparedInstruction prepared, LongConsumer sequenceRecorder) {
        checker.checkNew(prepared, 0);
        PendingInstruction instruction =
                table.addNext(prepared.payload(), prepared.attributes(), /* hasCredit= */ false);
        table.cancelSkippedSequences().forEach(skipped -> driver.addRequest(skipped, true));
        boolean isRecorded = false;
        try {
            sequenceRecorder.accept(instruction.sequence);
            isRecorded = true;
        } finally {
            driver.addRequest(instruction, !isRecorded);
        }
        return instruction.toSubmission();
    }

    /**
     * Submits payload under the next sequence number once a validator has credit for it, which usually takes no round trip. Unlike
     * {@link #submit(Bytes)}, it accepts nothing that an overload would delay, not even at its onset. An unordered gateway may
     * number instructions in another order than that of the calls.
     *
     * @return completes on an event loop. If it fails or the caller completes it first, as with a timeout, the payload is never signed.
     *     It fails with the errors of {@link #submit(Bytes)}; with OVERLOADED after about 1 s of an overload, or 30 s of an outage.
     */
    public CompletableFuture<Submission> submitAsync(Bytes payload) {
        return submitAsync(() -> preparePublic(checker, payload, null), sequence -> {});
    }

    /** Like {@link #submitAsync(Bytes)}, for the result of {@link #sealInstruction}, for which the call may wait. */
    public CompletableFuture<Submission> submitAsync(Instruction instruction) {
        return submitAsync(() -> sealInstruction(instruction), sequence -> {});
    }

    /**
     * Like {@link #submitAsync(Bytes)}, with the arguments of {@link #submit(PreparedInstruction, LongConsumer)}.
     *
     * @param sequenceRecorder runs on an event loop, and must not block. From its start on, the caller can no longer complete the result.
     */
    public CompletableFuture<Submission> submitAsync(PreparedInstruction prepared, LongConsumer sequenceRecorder) {
        return submitAsync(() -> prepared, sequenceRecorder);
    }

    private CompletableFuture<Submission> submitAsync(
            Supplier<PreparedInstruction> preparation, LongConsumer sequenceRecorder) {
        AdmissionFuture result = new AdmissionFuture();
        try {
            PreparedInstruction prepared = preparation.get();
            checker.checkNew(prepared, 0);
            driver.addOffer(new AdmissionQueue.Offer(
                    prepared.payload(), prepared.attributes(), sequenceRecorder, ports.getMillis(), result));
        } catch (ClientException exception) {
            result.completeExceptionally(exception);
        }
        return result;
    }

    /**
     * Submits payload under the application's sequence number. Repeating the call is safe: if the number is already
     * final, the outcome holds the original receipt. The application must submit or cancel every lower number. The number
     * and the payload identify the payment, whichever process submits them; {@link #prepareInstruction} separates equal ones.
     *
     * @throws ClientException like {@link #submit(Bytes)}, or BEYOND_WINDOW
     */
    public Submission submit(long sequence, Bytes payload) {
        return submit(sequence, payload, null);
    }

    /** Combines {@link #submit(long, Bytes)} and {@link #submit(Bytes, Instant)}. */
    public Submission submit(long sequence, Bytes payload, @Nullable Instant deadline) {
        return submit(sequence, preparePublic(checker, payload, deadline));
    }

    /** Like {@link #submit(long, Bytes)}. A repetition must pass the saved instruction, because one that is prepared again conflicts. */
    public Submission submit(long sequence, PreparedInstruction prepared) {
        GatewayStart.checkBelow("sequence", sequence, ByteReader.MAX_COUNTER);
        checker.checkSupplied(prepared);
        PendingInstruction instruction = table.addSupplied(sequence, prepared.payload(), prepared.attributes());
        driver.addRequest(instruction, false);
        return instruction.toSubmission();
    }

    /** Races a cancellation against the instruction, or fills a gap. The outcome is FINAL if the instruction won. */
    public Submission cancel(long sequence) {
        return cancel(sequence, Bytes.EMPTY);
    }

    /**
     * Like {@link #cancel(long)}, and the cancellation has tag as its payload, so that a later process can recognize the receipt.
     *
     * @param tag empty, or 32 bytes
     */
    public Submission cancel(long sequence, Bytes tag) {
        GatewayStart.checkBelow("sequence", sequence, ByteReader.MAX_COUNTER);
        Envelope.checkTag(tag);
        PendingInstruction instruction = table.addCancellation(sequence);
        instruction.cancellationTag = GatewayStart.copyPayload(tag);
        driver.addRequest(instruction, true);
        return instruction.toSubmission();
    }

    /** The instructions and cancellations of the GatewayStart, in sequence order. */
    public List<Submission> getResumedSubmissions() {
        return Collections.unmodifiableList(resumedSubmissions);
    }

    /** Completes when the in-flight limit allows an instruction, or the gateway is closed. It reserves nothing. */
    public CompletableFuture<Void> waitForCapacity() {
        return GuardedFuture.createCopy(table.waitForCapacity());
    }

    /** Completes at the first TLS connection. Instructions may be submitted before that. */
    public CompletableFuture<Void> waitForConnection() {
        return GuardedFuture.createCopy(driver.getConnectionFuture());
    }

    /** Completes once the members' encryption keys are fetched, so that the first {@link #sealInstruction} need not wait. */
    public CompletableFuture<Void> waitForKeyDirectory() {
        return getSealer().fetchDirectory().thenAccept(directory -> {});
    }

    /** Completes with the reason once the gateway has closed, by itself or through {@link #close}. */
    public CompletableFuture<ClientException> waitForTermination() {
        return GuardedFuture.createCopy(driver.getTerminationFuture());
    }

    public GatewayStatistics getStatistics() {
        return table.createStatistics(driver.getRouterStatistics());
    }

    /**
     * Explains a delay: the outage of a remote key; or else the newest refusal since the last receipt, or else the newest connection failure, which is one validator's
     * claim; or else, in protocol version 3, that no validator has proved a new block. Null if there is none of these.
     */
    public @Nullable ClientException getLastError() {
        return driver.getLastError();
    }

    /** Stops at once. Open outcomes fail, although their instructions may still become final. */
    @Override
    public void close() {
        driver.close(new ClientException(
                ErrorCode.UNAVAILABLE, "the gateway is closed; instructions already submitted may still become final"));
    }

    static GatewayPorts createPorts(ClientContext context, Credentials credentials) {
        credentials.checkRole(CallerRole.GATEWAY);
        GatewayStart.checkBelow("memberIndex", credentials.getCaller().memberIndex(), Member.MAX_MEMBER_COUNT);
        return new NetworkGatewayPorts(context, credentials);
    }

    private static PendingInstruction createResumed(long sequence, @Nullable PreparedInstruction resent) {
        return resent == null
                ? new PendingInstruction(sequence, null, Attributes.NONE, true, false)
                : new PendingInstruction(sequence, resent.payload(), resent.attributes(), true, false);
    }

    private static PreparedInstruction preparePublic(
            InstructionChecker checker, Bytes payload, @Nullable Instant deadline) {
        checker.checkPlaintext(payload);
        return PreparedInstruction.createUnsealed(
                checker.gatewayId, Instruction.createPublic(payload).withDeadline(deadline));
    }

    private InstructionSealer getSealer() {
        return Objects.requireNonNull(sealer, "a simulated gateway takes only prepared instructions");
    }
}
