package org.nauset.simulator.durable;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.GatewayStatistics;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.MemoryJournalPort;
import org.nauset.gateway.internal.migration.VerifiedHistory;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.session.GatewayStateMachine;
import org.nauset.gateway.internal.session.InstanceContext;
import org.nauset.gateway.internal.session.Request;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.version.ProtocolRules;

/**
 * Two production state machines get equal inputs until their session is open, which makes one a copy of the other's memory. They
 * then get the same keys in different orders, and the production ledger gets their envelopes in any order.
 */
class MemorySnapshotTest {
    private static final int SEED_COUNT = 200;
    private static final int KEY_COUNT = 12;
    private static final DealtCluster CLUSTER = DealtCluster.dealLocalCluster(4, 1, new Random(1));
    private static final Digest GATEWAY_ID =
            CLUSTER.genesis().initialClients().getFirst().computeId();
    private static final RequestSecret SECRET = new RequestSecret(new byte[32]);

    @Test
    void copyOfAProcessDecidesNoKeyAgain() {
        List<Run> runs = createRuns(ProtocolRules.NEWEST_VERSION);

        assertThat(runs).noneMatch(Run::hasRepeatedKey);
        assertThat(runs).allMatch(run -> run.decidedKeys.size() == KEY_COUNT);
        assertThat(runs)
                .anyMatch(run ->
                        run.receipts.stream().anyMatch(receipt -> receipt.leaf().isStale()));
    }

    @Test
    void scenarioRepeatsKeysWithoutCheckedSessions() {
        assertThat(createRuns(ProtocolRules.SESSION_VERSION)).anyMatch(Run::hasRepeatedKey);
    }

    private static List<Run> createRuns(int protocolVersion) {
        ClusterContext cluster = new ClusterContext(
                CLUSTER.genesis().withProtocolVersion(protocolVersion), new NativeSignatureSchemes());
        return IntStream.range(0, SEED_COUNT)
                .mapToObj(seed -> new Run(cluster).runSchedule(new Random(seed)))
                .toList();
    }

    private static final class Run {
        final List<Receipt> receipts = new ArrayList<>();
        final Multiset<Bytes> decidedKeys = HashMultiset.create();
        final List<Envelope> envelopes = new ArrayList<>();
        final ClusterContext cluster;
        final Ledger ledger;

        Run(ClusterContext cluster) {
            this.cluster = cluster;
            ledger = new Ledger(cluster);
        }

        boolean hasRepeatedKey() {
            return decidedKeys.size() > decidedKeys.elementSet().size();
        }

        Run runSchedule(Random random) {
            List<Instance> instances = List.of(new Instance(this), new Instance(this));
            settleInstances(instances);
            for (int stepIndex = 0; stepIndex < 60; stepIndex++) {
                Instance instance = instances.get(random.nextInt(2));
                switch (random.nextInt(6)) {
                    case 0 -> instance.readReceipts();
                    case 1, 2 -> executeEnvelope(random.nextInt(Integer.MAX_VALUE));
                    default -> instance.submitKey(random.nextInt(KEY_COUNT));
                }
            }
            // The operator stops one, and the callers repeat every key at the other. It exits if the first has opened a
            // session.
            Instance survivor = instances.getFirst();
            settleInstances(List.of(survivor));
            survivor = survivor.hasExited ? new Instance(this) : survivor;
            for (int index = 0; index < KEY_COUNT; index++) {
                settleInstances(List.of(survivor));
                survivor.submitKey(index);
            }
            settleInstances(List.of(survivor));
            return this;
        }

        void settleInstances(List<Instance> instances) {
            for (int passIndex = 0; passIndex < 6; passIndex++) {
                instances.forEach(Instance::readReceipts);
                while (!envelopes.isEmpty()) {
                    executeEnvelope(0);
                }
            }
        }

        void executeEnvelope(int index) {
            if (!envelopes.isEmpty()) {
                ledger.executeEnvelope(
                        envelopes.remove(index % envelopes.size()),
                        Verdict.VALID,
                        (_, run) -> addReceipt(run.getEntry(0)));
            }
        }

        void addReceipt(Entry entry) {
            if (entry.hasSessionRequestDigest()) {
                decidedKeys.add(new RequestDigest(entry.attributes().getRequestDigest()).getKeyDigest());
            }
            Digest zero = Digest.ZERO;
            BlockHeader header = new BlockHeader(
                    WireFormat.V4,
                    receipts.size() + 1L,
                    zero,
                    entry.position(),
                    1,
                    1,
                    zero,
                    zero,
                    1,
                    zero,
                    0,
                    zero,
                    zero);
            receipts.add(new Receipt(
                    entry.computeLeaf(),
                    Bytes.EMPTY,
                    new Checkpoint(header, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES]))));
        }
    }

    private static final class Instance implements ClusterPort, ClusterChannel {
        private final Run run;
        private final List<ClusterEvent> events = new ArrayList<>();
        private final GatewayStateMachine machine;
        private SessionId sessionId = SessionId.NONE;
        private int nextOrdinal;
        private boolean hasExited;

        Instance(Run run) {
            this.run = run;
            VerifiedHistory history = Reflection.newProxy(VerifiedHistory.class, (_, _, _) -> true);
            JournalContext journal = new JournalContext(Digest.ZERO, GATEWAY_ID, 0, SECRET, history);
            GatewayClock clock = Reflection.newProxy(GatewayClock.class, (_, _, _) -> 1L);
            machine = new GatewayStateMachine(
                    new InstanceContext(
                            new MemoryJournalPort(new MemoryDatabase(), journal),
                            this,
                            clock,
                            new Random(1)::nextLong,
                            SECRET,
                            Duration.ofDays(7)),
                    () -> {});
        }

        void submitKey(int index) {
            runStep(List.of(Request.create(Request.Kind.SUBMIT, "key-" + index, Bytes.EMPTY, null, SECRET)));
        }

        void readReceipts() {
            while (nextOrdinal < run.receipts.size()) {
                events.add(new ClusterEvent.ReceiptVerified(run.receipts.get(nextOrdinal++)));
            }
            events.add(new ClusterEvent.SessionReported(
                    run.ledger.getRegistry().findClient(GATEWAY_ID).getSessionId()));
            runStep(List.of());
        }

        private void runStep(List<Request> requests) {
            try {
                if (!hasExited) {
                    machine.runStep(requests);
                }
            } catch (IllegalStateException exit) {
                assertThat(exit).hasMessageContaining("another process has used the gateway key");
                hasExited = true;
            }
        }

        @Override
        public Committee getCommittee() {
            return run.cluster.getCommittee();
        }

        @Override
        public @Nullable BlockHeader getVerifiedHeader() {
            return run.receipts.isEmpty()
                    ? null
                    : run.receipts.getLast().checkpoint().header();
        }

        @Override
        public CompletableFuture<Boolean> confirmCommittee() {
            return CompletableFuture.completedFuture(true);
        }

        @Override
        public CompletableFuture<Boolean> confirmSession(long sessionNumber, LongSupplier maxNextOrdinal) {
            return CompletableFuture.completedFuture(true);
        }

        @Override
        public ClusterChannel openChannel(long fromOrdinal, Runnable wakeUpHandler) {
            return this;
        }

        @Override
        public List<ClusterEvent> takeEvents(int maxCount) {
            List<ClusterEvent> taken = List.copyOf(events);
            events.clear();
            return taken;
        }

        @Override
        public void endSession() {}

        @Override
        public void sendOpenSession(SessionId currentId, long nonce) {
            run.envelopes.add(Envelope.createOpenSession(GATEWAY_ID, currentId, nonce));
        }

        @Override
        public void startSession(SessionId startedId, long firstSequence) {
            sessionId = startedId;
        }

        @Override
        public void sendRows(List<PendingRow> rows) {
            EnvelopeHeader header = new EnvelopeHeader(
                    WireFormat.V4, EntryKind.INSTRUCTION, /* isOrdered= */ false, GATEWAY_ID, sessionId);
            for (PendingRow row : rows) {
                Attributes attributes =
                        Attributes.NONE.withRequestDigest(row.requestDigest().encoded());
                run.envelopes.add(
                        Envelope.createUnsigned(header, row.sequence(), List.of(row.payload()), List.of(attributes)));
            }
        }

        @Override
        public AdmissionLimit getAdmissionLimit() {
            return AdmissionLimit.NONE;
        }

        @Override
        public void setWaitingSubmissions(int waitingCount, long waitedMillis, long commitMillis) {}

        @Override
        public GatewayStatistics getStatistics() {
            return new GatewayStatistics(0, 1000, 0, 0, 0, 0, 1, 0, false, null);
        }

        @Override
        public void close() {}
    }
}
