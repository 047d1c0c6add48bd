package org.nauset.gateway;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.Delivery;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.concurrent.GuardedFuture;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.InstructionSealer;
import org.nauset.client.sealing.RecipientNames;
import org.nauset.gateway.internal.cluster.NetworkClusterPort;
import org.nauset.gateway.internal.journal.SqlJournalPort;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.port.TimedDelivery;
import org.nauset.gateway.internal.session.InstanceContext;
import org.nauset.gateway.internal.session.Request;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Gives each idempotency key one outcome, however often the caller or the gateway crashes and retries. The cluster admits one
 * session per gateway key, and each receipt identifies its idempotency key, so an instance knows every earlier outcome before it signs.
 *
 * <p>Thread-safe. The dependents of its futures run on the library's threads and must not block. A future fails with a
 * ClientException whose code is MALFORMED for an invalid argument, or UNAVAILABLE or OVERLOADED if the call should be
 * repeated, here or at another instance with the same journal. PRUNED means that the key may be paid, but its receipt is lost.
 */
public final class DurableGateway implements AutoCloseable {
    /** No cluster has a higher payload limit. */
    public static final int PAYLOAD_BYTES_LIMIT = ProtocolParameters.ENVELOPE_BYTES_LIMIT;

    private static final Duration START_TIMEOUT = Duration.ofSeconds(10);
    /** Below the silence after which a standby takes the journal. */
    private static final Duration JOURNAL_TIMEOUT = Duration.ofSeconds(4);

    private static final Instant MAX_DEADLINE = Instant.parse("9999-12-31T23:59:59Z");
    /** HTTP clients and proxies remove the path segments "." and "..". */
    private static final Pattern KEY_FORMAT = Pattern.compile("(?!\\.\\.?$)[A-Za-z0-9._~:@+=-]{1,255}");

    private final JournalWorker worker;
    private final InstanceContext context;
    private final ClientContext client;
    private final Credentials credentials;
    private final InstructionSealer sealer;
    private final AddressedSubmitter addressedSubmitter;

    /** Takes ownership of the port that clusterOpener returns. */
    DurableGateway(
            ClientContext client,
            Credentials credentials,
            JournalSettings journalSettings,
            Supplier<ClusterPort> clusterOpener,
            GatewayClock clock,
            Duration journalTimeout,
            Duration startTimeout) {
        RequestSecret secret = new RequestSecret(
                credentials.deriveRequestSecret(client.getSigningContext().clusterId()));
        SqlJournalPort journal = journalSettings.createPort(client, credentials, secret);
        ClusterPort cluster = clusterOpener.get();
        context = new InstanceContext(
                journal, cluster, clock, new SecureRandom()::nextLong, secret, journalSettings.keyRetention);
        worker = new JournalWorker(context, () -> describeStall(journal.getSilence(), journalTimeout), () -> {
            cluster.close();
            journal.close();
        });
        this.client = client;
        this.credentials = credentials;
        sealer = new InstructionSealer(client, credentials);
        addressedSubmitter = new AddressedSubmitter(sealer, secret, worker::addRequest);
        worker.start(startTimeout);
    }

    /**
     * Blocks until the instance is active or a standby, for at most 10 s; after that it continues in the background.
     *
     * @throws IllegalStateException if the database refuses the configuration, or the journal belongs to another gateway or cluster
     * @throws ClientException if the cluster rejects the key
     */
    public static DurableGateway open(
            ClientContext context, Credentials credentials, GatewaySettings settings, JournalSettings journal) {
        return open(context, credentials, settings, journal, START_TIMEOUT);
    }

    /** Blocks for at most startTimeout, which may be zero. A later failure of the start fails {@link #waitForTermination}. */
    public static DurableGateway open(
            ClientContext context,
            Credentials credentials,
            GatewaySettings settings,
            JournalSettings journal,
            Duration startTimeout) {
        CallbackGuard.checkMayBlock("DurableGateway.open");
        credentials.checkRole(CallerRole.GATEWAY);
        return new DurableGateway(
                context,
                credentials,
                journal,
                () -> new NetworkClusterPort(context, credentials, settings),
                new SystemClock(),
                JOURNAL_TIMEOUT,
                startTimeout);
    }

    /**
     * Completes once the instruction is durable in the journal. Repeating the call is always safe. It fails with a
     * {@link KeyConflictException} if the key has an outcome for another payload, or with an {@link AmbiguousKeyException}. If the
     * key is pending with another payload, it waits a few seconds for that outcome.
     *
     * @param idempotencyKey 1 to 255 ASCII letters, digits or characters of {@code ._~:@+=-}
     */
    public CompletableFuture<DurableSubmission> submit(String idempotencyKey, Bytes payload) {
        return submit(idempotencyKey, payload, null);
    }

    /**
     * Like {@link #submit(String, Bytes)}, but the instruction is never final in a block with a time after deadline.
     *
     * @param deadline null for none. Only that of the key's first submission counts.
     */
    public CompletableFuture<DurableSubmission> submit(
            String idempotencyKey, Bytes payload, @Nullable Instant deadline) {
        return isValidDeadline(deadline)
                ? submit(idempotencyKey, Instruction.createPublic(payload).withDeadline(deadline))
                : rejectDeadline(deadline);
    }

    /**
     * Like {@link #submit(String, Bytes, Instant)}. Other recipients, or a change between sealed and unsealed, conflict like
     * another payload. An unknown key fails with MALFORMED if a recipient is no member or a party has no encryption key. The
     * journal holds a sealed instruction only as ciphertext. While the members' keys are fetched, a later call may overtake it.
     */
    public CompletableFuture<DurableSubmission> submit(String idempotencyKey, Instruction instruction) {
        Instant deadline = instruction.deadline();
        int payloadBytes = instruction.payload().getLength();
        if (!isValidDeadline(deadline)) {
            return rejectDeadline(deadline);
        } else if (payloadBytes == 0 || payloadBytes > PAYLOAD_BYTES_LIMIT) {
            return rejectArgument(
                    "payload_bytes=" + payloadBytes + "; expected 1 to " + getMaxPayloadBytes(instruction));
        } else if (instruction.isSealed() && !credentials.hasPrivateRequestSecret()) {
            return rejectArgument("sealing needs Credentials.withRequestSecret with another secret than the client ID,"
                    + " because the request digest would otherwise let anyone test a guessed payload");
        }
        Instruction copy = new Instruction(
                Bytes.wrap(instruction.payload().toByteArray()),
                instruction.recipients(),
                instruction.isSealed(),
                deadline == null ? null : Instant.ofEpochMilli(deadline.toEpochMilli()));
        if (copy.recipients().isEmpty()) {
            return addRequest(Request.Kind.SUBMIT, idempotencyKey, copy.payload(), copy.deadline());
        }
        return KEY_FORMAT.matcher(idempotencyKey).matches()
                ? addressedSubmitter.submitInstruction(idempotencyKey, copy)
                : rejectKey();
    }

    /**
     * Like {@link #submit(String, Instruction)}, for recipients that {@link #resolveRecipients} has derived from recipientList. A
     * retry finds its outcome even if one of those names has since passed to another member. The payload must not change.
     */
    public CompletableFuture<DurableSubmission> submitToNames(
            String idempotencyKey, Instruction instruction, String recipientList) {
        return GuardedFuture.createCopy(submit(idempotencyKey, instruction)
                .exceptionallyCompose(failure -> addressedSubmitter.findWithOtherRecipients(
                        idempotencyKey,
                        instruction,
                        () -> RecipientNames.listResolutions(client, recipientList),
                        failure)));
    }

    /**
     * Answers the retry of a {@link #submitToNames} without the cluster, while {@link #resolveRecipients} waits for it. It submits
     * nothing, and a failure decides nothing, because the names may denote other members in a later epoch.
     */
    public CompletableFuture<DurableSubmission> findByNames(
            String idempotencyKey, Bytes payload, boolean isSealed, String recipientList) {
        return KEY_FORMAT.matcher(idempotencyKey).matches()
                ? GuardedFuture.createCopy(addressedSubmitter.findInstruction(
                        idempotencyKey, payload, isSealed, RecipientNames.listResolutions(client, recipientList)))
                : rejectKey();
    }

    /** See {@link RecipientNames#resolveRecipients}. */
    public CompletableFuture<Set<Integer>> resolveRecipients(String list) {
        return RecipientNames.resolveRecipients(client, credentials, list);
    }

    /** Fails with NOT_FOUND if the journal does not hold the key, once a quorum has confirmed that no other journal is newer. */
    public CompletableFuture<DurableSubmission> find(String idempotencyKey) {
        return addRequest(Request.Kind.FIND, idempotencyKey, Bytes.EMPTY, null);
    }

    /** Like {@link #find}, and races a cancellation against a pending instruction. The outcome tells which won. */
    public CompletableFuture<DurableSubmission> cancel(String idempotencyKey) {
        return addRequest(Request.Kind.CANCEL, idempotencyKey, Bytes.EMPTY, null);
    }

    /** For diagnosis. Null unless this instance has sent the instruction, and its outcome is among the latest 65,536. */
    public @Nullable Delivery findDelivery(Outcome outcome) {
        TimedDelivery found =
                context.cluster().findDelivery(outcome.receipt().leaf().ordinal());
        return found == null ? null : found.delivery();
    }

    /**
     * Like {@link #findDelivery(Outcome)}, but the two durations divide the whole time from startNanos to the receipt. So
     * creditMillis includes the wait for a session and for the envelope's other instructions.
     *
     * @param startNanos a value of System.nanoTime
     */
    public @Nullable Delivery findDelivery(Outcome outcome, long startNanos) {
        TimedDelivery found =
                context.cluster().findDelivery(outcome.receipt().leaf().ordinal());
        return found == null ? null : found.measureFrom(startNanos);
    }

    public DurableStatus getStatus() {
        return worker.getStatus();
    }

    /** The current limit for a new key. A known key is answered whatever its size. */
    public int getMaxPayloadBytes() {
        return context.getMaxPayloadBytes(Attributes.NONE);
    }

    /** Like {@link #getMaxPayloadBytes()}, for the plaintext of an instruction with these recipients. */
    public int getMaxPayloadBytes(Instruction instruction) {
        Attributes addressing = Attributes.NONE
                .withRecipients(instruction.recipients())
                .withDirectoryVersion(instruction.isSealed() ? 0 : Attributes.NOT_SEALED);
        return context.getMaxPayloadBytes(addressing) - sealer.computeOverheadBytes(instruction);
    }

    /** Completes after {@link #close}, or fails with the cause of a permanent failure. */
    public CompletableFuture<Void> waitForTermination() {
        return GuardedFuture.createCopy(worker.getTermination());
    }

    /** Refuses further calls, and waits at most timeout for the pending outcomes. {@link #close} must follow. */
    public void drain(Duration timeout) {
        CallbackGuard.checkMayBlock("DurableGateway.drain");
        worker.drain(timeout);
    }

    /** Releases the journal. Its pending instructions continue at the next instance. */
    @Override
    public void close() {
        CallbackGuard.checkMayBlock("DurableGateway.close");
        worker.close();
    }

    private CompletableFuture<DurableSubmission> addRequest(
            Request.Kind kind, String key, Bytes payload, @Nullable Instant deadline) {
        if (!KEY_FORMAT.matcher(key).matches()) {
            return rejectKey();
        }
        Request request = Request.create(kind, key, payload, deadline, context.secret());
        worker.addRequest(request);
        return request.reply();
    }

    private static @Nullable String describeStall(Duration silence, Duration timeout) {
        return silence.compareTo(timeout) > 0 ? "the journal has not answered for " + silence.toSeconds() + " s" : null;
    }

    private static boolean isValidDeadline(@Nullable Instant deadline) {
        return deadline == null || !(deadline.isBefore(Instant.EPOCH) || deadline.isAfter(MAX_DEADLINE));
    }

    private static CompletableFuture<DurableSubmission> rejectDeadline(@Nullable Instant deadline) {
        return rejectArgument("deadline=" + deadline + "; expected " + Instant.EPOCH + " to " + MAX_DEADLINE);
    }

    private static CompletableFuture<DurableSubmission> rejectKey() {
        return rejectArgument(
                "the idempotency key is invalid; expected 1 to 255 ASCII letters, digits or characters of ._~:@+=-, except . and ..");
    }

    private static CompletableFuture<DurableSubmission> rejectArgument(String message) {
        return CompletableFuture.failedFuture(new ClientException(ErrorCode.MALFORMED, message));
    }
}
