package org.nauset.simulator.workload;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.check.ClientModel;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/**
 * The traffic of one client ID. A gateway's instructions go through the production client, unless it has {@link SessionTraffic}.
 * Its registrations, and the envelopes of a second process that misuses its key, go directly to random validators until the chain settles them.
 */
final class WorkloadClient {
    private static final int MAX_OPEN_ENVELOPES = 48;
    private static final int MAX_DRAWN_PAYLOAD_BYTES = 4096;

    private final SimulationContext context;
    private final ClusterKeys keys;
    private final List<ClientApi> validators;
    private final SigningKey key;
    private final ClientIdentity identity;
    private final Supplier<@Nullable SigningKey> memberKey;
    private final ChangeChecker changes;
    private final ClientModel model;
    private final boolean isOrdered;
    private final DirectSender sender;
    // A gateway has one of these two, and a reader neither.
    private final @Nullable SessionTraffic sessionTraffic;
    private final @Nullable SimulatedApplication application;
    /** The sequence numbers of the burst, whose envelopes are also divided among all validators. */
    private final List<Long> burstSequences = new ArrayList<>();

    WorkloadClient(
            SimulationContext context,
            ClusterKeys keys,
            List<ClientApi> validators,
            SigningKey key,
            ClientIdentity identity,
            Supplier<@Nullable SigningKey> memberKey,
            LedgerChecker ledger,
            boolean hasSessionTraffic) {
        this.context = context;
        this.keys = keys;
        this.validators = validators;
        this.key = key;
        this.identity = identity;
        this.memberKey = memberKey;
        changes = ledger.getChanges();
        model = ledger.registerClient(identity);
        isOrdered = context.random().drawBoolean(0.3);
        int envelopeInstructions = context.random().drawOneOf(1, 4, ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS);
        GatewaySettings settings = new GatewaySettings(
                isOrdered, envelopeInstructions, MAX_OPEN_ENVELOPES + envelopeInstructions + 2 * validators.size());
        sender = new DirectSender(
                context,
                validators,
                ledger,
                envelope -> envelope.getKind().isRegistration() ? signRegistration(envelope.getKind()) : envelope);
        boolean isGateway = identity.role() == ClientRole.GATEWAY;
        sessionTraffic = isGateway && hasSessionTraffic
                ? new SessionTraffic(context, ledger, identity, this::signEnvelope, sender)
                : null;
        application = !isGateway || hasSessionTraffic
                ? null
                : new SimulatedApplication(
                        new SimulatedPorts(
                                context,
                                keys,
                                changes,
                                validators,
                                identity,
                                this::signForGateway,
                                /* hostileLinkProbability= */ 0.25),
                        settings,
                        model);
    }

    @Nullable
    SimulatedApplication findApplication() {
        return application;
    }

    /** The direct envelopes that the chain has not settled, and the instructions without an outcome. */
    int countUnsettled() {
        return sender.countUnsettled() + (application == null ? 0 : application.getOpenCount());
    }

    void submitRegistration(EntryKind kind) {
        if (memberKey.get() == null) {
            return;
        }
        sender.submitEnvelope(signRegistration(kind));
        context.coverage().incrementCount("registrations");
    }

    /** Submits the next sequence numbers, sometimes with a conflicting payload or a cancellation under the same ones. */
    void submitInstructions() {
        if (sessionTraffic != null) {
            sessionTraffic.submitEnvelopes();
        }
        if (application == null) {
            return;
        }
        SeededRandom random = context.random();
        ProtocolParameters parameters = keys.getGenesis().parameters();
        int maxCount = Math.min(
                ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS,
                (parameters.maxEnvelopeBytes() - Envelope.OVERHEAD_BYTES) / 12);
        int count = random.drawBoolean(0.01) ? random.nextInt(1, maxCount + 1) : random.drawOneOf(1, 1, 1, 2, 4);
        int maxPayloadBytes =
                count == 1 ? Math.min(MAX_DRAWN_PAYLOAD_BYTES, computeMaxPayloadBytes(Attributes.NONE)) : 8;
        NavigableMap<Long, Bytes> accepted = new TreeMap<>();
        for (int index = 0; index < count; index++) {
            Bytes payload = random.drawBytes((int) random.drawLogUniform(1, maxPayloadBytes + 2L) - 1);
            if (payload.getLength() % 3 == 0) {
                application.submitPayloadAsync(payload, drawDeadline(payload));
            } else {
                accepted.put(application.submitPayload(payload, drawDeadline(payload)), payload);
            }
        }
        accepted.remove(-1L);
        if (accepted.isEmpty()) {
            return;
        }
        long sequence = random.nextLong(accepted.firstKey(), accepted.lastKey() + 1);
        if (random.drawBoolean(0.12)) {
            submitConflict(
                    sequence,
                    accepted.subMap(sequence, random.nextLong(sequence, accepted.lastKey() + 1) + 1)
                            .values());
        } else if (random.drawBoolean(0.04)) {
            application.cancelSequence(sequence);
        } else if (random.drawBoolean(0.01)) {
            application.restartGateway();
        }
    }

    /** Submits two instructions of the maximum size to each validator. */
    void submitMaximalInstructions() {
        for (int index = 0; application != null && index < 2 * validators.size(); index++) {
            burstSequences.add(application.submitPayload(
                    context.random().drawBytes(computeMaxPayloadBytes(Attributes.NONE)), null));
        }
    }

    /** The largest payload to which the production client can add its request digest. */
    private int computeMaxPayloadBytes(Attributes attributes) {
        Bytes requestDigest = Bytes.wrap(new byte[Attributes.PLAIN_REQUEST_DIGEST_BYTES]);
        return Envelope.computeMaxPayloadBytes(
                keys.getGenesis().parameters(), WireFormat.NEWEST, attributes.withRequestDigest(requestDigest));
    }

    private @Nullable Instant drawDeadline(Bytes payload) {
        if (!changes.getCommittee().getRules().hasDeadlines()
                || payload.getLength() > computeMaxPayloadBytes(Attributes.NONE.withDeadlineMillis(0))
                || context.random().nextBoolean()) {
            return null;
        }
        return Instant.ofEpochMilli(drawDeadlineMillis(context));
    }

    static long drawDeadlineMillis(SimulationContext context) {
        return ClusterKeys.GENESIS_TIMESTAMP_MILLIS
                + context.getNowMicros() / EventScheduler.MICROS_PER_MILLI
                + context.random().nextLong(-1000, 1000);
    }

    /** Some of the gateway's envelopes also reach a second validator, as if the first had forwarded them. */
    private Envelope signForGateway(Envelope unsigned) {
        Envelope envelope = signEnvelope(unsigned);
        int burstIndex = burstSequences.indexOf(envelope.getFirstSequence());
        if (burstIndex >= 0) {
            DirectSender.sendOnce(validators.get(burstIndex / 2), List.of(envelope));
        } else if (context.random().drawBoolean(0.25)) {
            sender.sendOnce(List.of(envelope));
        }
        return envelope;
    }

    /** Signs cancellations or other payloads under the sequence numbers of originalPayloads. */
    private void submitConflict(long firstSequence, Collection<Bytes> originalPayloads) {
        boolean isCancellation = context.random().nextBoolean();
        // Gateways keep the limits of the genesis, so only these envelopes use a raised one.
        int maxPayloadBytes =
                Envelope.computeMaxPayloadBytes(changes.getCommittee().parameters(), getFormat(), Attributes.NONE);
        boolean usesRaisedLimit = originalPayloads.size() == 1
                && maxPayloadBytes > keys.getGenesis().parameters().maxPayloadBytes();
        List<Bytes> payloads = originalPayloads.stream()
                .map(original -> context.random()
                        .drawBytes(
                                isCancellation
                                        ? 0
                                        : usesRaisedLimit ? maxPayloadBytes : (original.getLength() + 1) % 8))
                .toList();
        EntryKind kind = isCancellation ? EntryKind.CANCELLATION : EntryKind.INSTRUCTION;
        sender.submitEnvelope(signEnvelope(Envelope.createUnsigned(
                new EnvelopeHeader(getFormat(), kind, isOrdered, identity.computeId()),
                firstSequence,
                payloads,
                List.of())));
        context.coverage().incrementCount("conflicting_envelopes");
    }

    private Envelope signRegistration(EntryKind kind) {
        Envelope envelope = Envelope.signRegistration(
                keys.clusterContext().getSigningContext(),
                Objects.requireNonNull(memberKey.get()),
                getFormat(),
                kind,
                identity);
        model.recordSignedEnvelope(envelope);
        return envelope;
    }

    private Envelope signEnvelope(Envelope unsigned) {
        Envelope envelope = unsigned.copyWithSignature(keys.clusterContext().getSigningContext(), key);
        model.recordSignedEnvelope(envelope);
        return envelope;
    }

    private WireFormat getFormat() {
        return changes.getCommittee().getWireFormat();
    }
}
