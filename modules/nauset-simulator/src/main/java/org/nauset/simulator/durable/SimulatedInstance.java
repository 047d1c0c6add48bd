package org.nauset.simulator.durable;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.SessionChannel;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.cluster.ClientClusterChannel;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.MemoryJournalPort;
import org.nauset.gateway.internal.migration.VerifiedHistory;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.session.GatewayStateMachine;
import org.nauset.gateway.internal.session.InstanceContext;
import org.nauset.gateway.internal.session.Request;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.genesis.Committee;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/** One machine that runs successive processes of the production state machine, client and journal checks. */
final class SimulatedInstance implements ClusterPort, GatewayClock {
    /** A simulated durable gateway's key has no entry of an earlier format. */
    private static final VerifiedHistory NO_EARLIER_HISTORY = new VerifiedHistory() {
        @Override
        public boolean hasTags(long height) {
            return true;
        }

        @Override
        public boolean hasStartedWithTags() {
            return true;
        }

        @Override
        public boolean isValidReceipt(Receipt receipt) {
            throw new InvariantViolation("durable_true_answer", "the journal has an old outcome: " + receipt.leaf());
        }
    };

    final InstanceNetwork network;

    private final String name;
    private final SimulationContext context;
    private final GatewayAccess access;
    private final GatewaySettings settings;
    private final PaymentChecker checker;
    private @Nullable GatewayStateMachine machine;
    /** Null while no supervisor runs the instance. */
    private @Nullable JournalSite site;

    private @Nullable BlockHeader verifiedHeader;
    private final List<Request> requests = new ArrayList<>();
    private long wallOffsetMillis;
    private long nextStepMicros = Long.MAX_VALUE;
    private boolean isFrozen;

    SimulatedInstance(String name, GatewayAccess access, GatewaySettings settings, PaymentChecker checker) {
        this.name = name;
        this.access = access;
        this.settings = settings;
        this.checker = checker;
        context = access.context;
        network = new InstanceNetwork(access);
    }

    /** Ends the process, and starts one with nextSite after a delay, unless that is null. */
    void restartProcess(@Nullable JournalSite nextSite) {
        traceEvent(() -> "stops; restarts=" + (nextSite != null));
        if (machine != null) {
            // Closing writes nothing, so it equals a crash.
            machine.close();
            machine = null;
        }
        requests.forEach(request -> request.refuseAsUnavailable("the process has ended"));
        requests.clear();
        site = nextSite;
        nextStepMicros = Long.MAX_VALUE;
        scheduleStep(context.random().drawLogUniform(1_000, 1_000_000));
    }

    @Nullable
    JournalSite findSite() {
        return site;
    }

    boolean holdsJournal() {
        return machine != null
                && (machine.getStatus().phase() == Phase.ACTIVE
                        || machine.getStatus().phase() == Phase.RECOVERING);
    }

    void freezeProcess() {
        isFrozen = true;
        network.setLoss(InstanceNetwork.Loss.EVERYTHING);
    }

    void setWallOffsetMillis(long offsetMillis) {
        wallOffsetMillis = offsetMillis;
    }

    void endFaults() {
        isFrozen = false;
        wallOffsetMillis = 0;
        network.setLoss(InstanceNetwork.Loss.NOTHING);
    }

    /** Returns null if no process is running. */
    @Nullable
    Request sendRequest(Call call) {
        if (machine == null || site == null) {
            return null;
        }
        Request request = Request.create(call.kind(), call.key(), call.payload(), call.deadline(), site.secret());
        requests.add(request);
        wakeUp();
        return request;
    }

    @Override
    public Committee getCommittee() {
        return access.ledger.getChanges().getCommittee();
    }

    @Override
    public @Nullable BlockHeader getVerifiedHeader() {
        if (!network.isIsolated()) {
            verifiedHeader = access.ledger.findLastHeader();
        }
        return verifiedHeader;
    }

    @Override
    public CompletableFuture<Boolean> confirmCommittee() {
        return CompletableFuture.completedFuture(!network.isIsolated());
    }

    @Override
    public CompletableFuture<Boolean> confirmSession(long sessionNumber, LongSupplier maxNextOrdinal) {
        return CompletableFuture.completedFuture(!network.isIsolated()
                && access.getSessionNumber() <= sessionNumber
                && access.getNextOrdinal() <= maxNextOrdinal.getAsLong());
    }

    @Override
    public ClusterChannel openChannel(long fromOrdinal, Runnable wakeUpHandler) {
        ClusterChannel channel = new ClientClusterChannel(
                listener -> SessionChannel.open(network, settings, fromOrdinal, listener),
                wakeUpHandler,
                (ordinal, delivery) -> {});
        return new ReplayRecorder(channel, checker);
    }

    @Override
    public void close() {}

    @Override
    public long getWallMillis() {
        return ClusterKeys.GENESIS_TIMESTAMP_MILLIS + getMonotonicMillis() + wallOffsetMillis;
    }

    @Override
    public long getMonotonicMillis() {
        return context.getNowMicros() / EventScheduler.MICROS_PER_MILLI;
    }

    @Override
    public String toString() {
        return name + (machine == null ? " stopped" : " " + machine.getStatus());
    }

    private void wakeUp() {
        if (machine != null) {
            scheduleStep(context.random().drawLogUniform(100, 20_000));
        }
    }

    private void scheduleStep(long delayMicros) {
        long stepMicros = context.getNowMicros() + delayMicros;
        if (stepMicros < nextStepMicros) {
            nextStepMicros = stepMicros;
            context.scheduler().scheduleAt(stepMicros, () -> {
                if (nextStepMicros == stepMicros) {
                    nextStepMicros = Long.MAX_VALUE;
                    runStep();
                }
            });
        }
    }

    private void runStep() {
        if (site == null) {
            return;
        }
        scheduleStep(GatewayStateMachine.STEP_INTERVAL_MILLIS * EventScheduler.MICROS_PER_MILLI);
        if (isFrozen) {
            return;
        }

        GatewayStateMachine running = machine == null ? createMachine(site) : machine;
        machine = running;
        Phase previousPhase = running.getStatus().phase();
        try {
            if (running.runStep(requests)) {
                wakeUp();
            }
        } catch (IllegalStateException exit) {
            checker.checkExit(exit);
            restartProcess(site);
            return;
        }
        requests.clear();
        DurableStatus status = running.getStatus();
        if (status.phase() != previousPhase) {

            context.coverage()
                    .incrementCount("durable_phase_" + status.phase().name().toLowerCase(Locale.ROOT));
            traceEvent(status::toString);
        }
    }

    private GatewayStateMachine createMachine(JournalSite usedSite) {
        JournalContext journalContext = new JournalContext(
                access.getClusterId(), access.getGatewayId(), 0, usedSite.secret(), NO_EARLIER_HISTORY);
        return new GatewayStateMachine(
                new InstanceContext(
                        new MemoryJournalPort(usedSite.database(), journalContext),
                        this,
                        this,
                        context.random()::nextLong,
                        usedSite.secret(),
                        checker.getKeyRetention()),
                this::wakeUp);
    }

    private void traceEvent(Supplier<String> description) {
        context.traceEvent(() -> name + " " + description.get());
    }
}
