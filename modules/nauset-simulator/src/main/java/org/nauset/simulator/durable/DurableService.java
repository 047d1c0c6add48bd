package org.nauset.simulator.durable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.gateway.JournalSettings;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** One gateway key of the genesis with its instances, callers, faults and checker. */
public final class DurableService {
    private static final long POLL_INTERVAL_MICROS = 100_000;
    /** Several times a takeover, a search for retained receipts, and the failovers of a new session. */
    private static final long PROGRESS_TIMEOUT_MICROS = 180 * EventScheduler.MICROS_PER_SECOND;

    private final SimulationContext context;
    private final LedgerChecker ledger;
    private final PaymentChecker checker;
    private final List<SimulatedInstance> instances = new ArrayList<>();
    private final Callers callers;
    private final DurableFaults faults;

    public DurableService(SimulatedCluster cluster, int gatewayIndex) {
        context = cluster.getContext();
        ledger = cluster.getLedger();
        SeededRandom random = context.random();
        Duration keyRetention = random.drawBoolean(0.6)
                ? JournalSettings.DEFAULT_KEY_RETENTION
                : Duration.ofMillis(random.drawLogUniform(200, 10_000));
        checker = new PaymentChecker(context, ledger, keyRetention);
        GatewayAccess access = new GatewayAccess(
                cluster,
                cluster.getGenesis().initialClients().get(gatewayIndex),
                cluster.getKeys().gatewayKeys().get(gatewayIndex),
                checker::checkEntry);
        GatewaySettings settings = new GatewaySettings(
                random.drawBoolean(0.2),
                random.drawOneOf(1, 4, ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS),
                random.drawOneOf(4, 32, 32));
        context.traceEvent(() -> "durable " + access.getGatewayId() + " keyRetention=" + keyRetention + " " + settings);
        for (int count = random.drawOneOf(1, 2, 2, 3); instances.size() < count; ) {
            String name = "durable " + access.getGatewayId() + "/" + instances.size();
            instances.add(new SimulatedInstance(name, access, settings, checker));
        }
        callers = new Callers(context, instances, checker);
        faults = new DurableFaults(access, instances, checker);
    }

    /** Schedules calls until endMicros, and then a repeat of every key. */
    public void scheduleTraffic(long endMicros, boolean hasFaults) {
        SeededRandom random = context.random();
        scheduleArrivals(random.drawLogUniform(20_000, 200_000), endMicros, callers::startRandomCall);
        if (hasFaults) {
            scheduleArrivals(500_000, endMicros, faults::takeBackup);
            scheduleArrivals(random.drawLogUniform(250_000, 3_000_000), endMicros, faults::injectFault);
        }
        context.scheduler().scheduleAt(endMicros, () -> {
            faults.endFaults(hasFaults);
            callers.repeatAllKeys();
        });
    }

    /** Runs the cluster until every call has a final answer, and every accepted key an entry. */
    public void waitUntilAnswered() {
        if (!ledger.getChanges().getCommittee().getRules().hasSessions()) {
            // The run has not activated protocol version 4, so every instance remains a standby.
            return;
        }
        long deadlineMicros = context.getNowMicros() + PROGRESS_TIMEOUT_MICROS;
        while (callers.findOpenCall() != null || checker.findUndecidedKey() != null) {
            if (context.getNowMicros() >= deadlineMicros) {
                throw new InvariantViolation(
                        "durable_progress",
                        "openCall=%s, undecidedKey=%s, instances=%s"
                                .formatted(callers.findOpenCall(), checker.findUndecidedKey(), instances));
            }
            context.scheduler().runFor(POLL_INTERVAL_MICROS);
        }
    }

    private void scheduleArrivals(long meanIntervalMicros, long endMicros, Runnable action) {
        long arrivalMicros = context.getNowMicros() + (long) (context.random().nextExponential() * meanIntervalMicros);
        if (arrivalMicros < endMicros) {
            context.scheduler().scheduleAt(arrivalMicros, () -> {
                action.run();
                scheduleArrivals(meanIntervalMicros, endMicros, action);
            });
        }
    }
}
