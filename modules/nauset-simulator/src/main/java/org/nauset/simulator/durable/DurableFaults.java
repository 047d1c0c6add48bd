package org.nauset.simulator.durable;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.simulator.durable.PaymentChecker.Cause;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** The faults of one durable gateway's processes, networks and journals. Each run enables a random subset. */
final class DurableFaults {
    private enum Kind {
        CRASH(4),
        FREEZE(2),
        NETWORK_LOSS(3),
        CLOCK_STEP(1),
        RELEASED_ENVELOPES(4),
        DATABASE_DISCONNECTION(1),
        FAILED_COMMIT(2),
        RESTORE(3),
        JOURNAL_LOSS(1),
        JOURNAL_DAMAGE(3),
        FAILOVER(3),
        FAILBACK(3),
        SECOND_SECRET(1),
        PRUNING(3),
        REVOCATION(1);

        private final int weight;

        Kind(int weight) {
            this.weight = weight;
        }
    }

    private final SimulationContext context;
    private final SeededRandom random;
    private final GatewayAccess access;
    private final List<SimulatedInstance> instances;
    private final PaymentChecker checker;
    private final List<Kind> enabledKinds = new ArrayList<>(List.of(Kind.CRASH));
    private final List<JournalSite> backups = new ArrayList<>();
    /** The last one is the primary. */
    private final List<JournalSite> sites = new ArrayList<>();

    private boolean hasEnded;

    /** Starts the instances with an empty journal. */
    DurableFaults(GatewayAccess access, List<SimulatedInstance> instances, PaymentChecker checker) {
        this.access = access;
        this.instances = instances;
        this.checker = checker;
        context = access.context;
        random = context.random();
        for (Kind kind : Kind.values()) {
            // Both end most payments for the rest of the run.
            if (random.drawBoolean(kind == Kind.REVOCATION || kind == Kind.SECOND_SECRET ? 0.15 : 0.5)) {
                enabledKinds.addAll(Collections.nCopies(kind.weight, kind));
            }
        }
        sites.add(createEmptySite());
        instances.forEach(instance -> instance.restartProcess(sites.getLast()));
    }

    void takeBackup() {
        backups.add(sites.getLast().createCopy());
    }

    void injectFault() {
        Kind kind = random.drawElement(enabledKinds);
        SimulatedInstance instance = drawInstance();
        MemoryDatabase database = sites.getLast().database();
        context.coverage().incrementCount("durable_fault_" + kind.name().toLowerCase(Locale.ROOT));
        context.traceEvent(() -> "durable fault " + kind + " at " + instance);
        switch (kind) {
            case CRASH -> instance.restartProcess(instance.findSite());
            case FREEZE -> {
                instance.freezeProcess();
                scheduleEnd(instance);
                if (random.nextBoolean()) {
                    database.endConnection();
                }
            }
            case NETWORK_LOSS -> {
                instance.network.setLoss(drawLoss());
                scheduleEnd(instance);
            }
            case CLOCK_STEP -> {
                checker.recordCause(Cause.CLOCK_STEP);
                instance.setWallOffsetMillis(random.drawLogUniform(100, 1L << 32) * random.drawOneOf(-1, 1));
            }
            case RELEASED_ENVELOPES -> access.releaseEnvelopes();
            case DATABASE_DISCONNECTION -> database.endConnection();
            case FAILED_COMMIT -> {
                database.failNextCommit(random.nextBoolean());
            }
            case RESTORE -> restoreJournal(drawBackup());
            case JOURNAL_LOSS ->
                restoreJournal(
                        new JournalSite(new MemoryDatabase(), sites.getLast().secret()));
            case JOURNAL_DAMAGE -> {
                checker.recordCause(Cause.STALE_JOURNAL);
                database.injectDamage(random);
            }
            case FAILOVER -> switchSite(drawBackup().createCopy());
            case FAILBACK -> switchSite(random.drawElement(sites));
            case SECOND_SECRET -> {
                checker.recordCause(Cause.SECOND_SECRET);
                switchSite(createEmptySite());
            }
            case PRUNING -> {
                checker.recordCause(Cause.PRUNING);
                access.pruneReceipts();
            }
            case REVOCATION -> access.submitRevocation();
        }
    }

    /** Moves every instance to the primary journal. Sometimes the holder's network stays broken, so a standby must replace it. */
    void endFaults(boolean mayKeepLoss) {
        hasEnded = true;
        for (SimulatedInstance instance : instances) {
            instance.endFaults();
            if (!sites.getLast().equals(instance.findSite())) {
                instance.restartProcess(sites.getLast());
            }
        }
        if (mayKeepLoss && instances.size() > 1 && random.drawBoolean(0.05)) {
            SimulatedInstance instance = drawInstance();
            InstanceNetwork.Loss loss = drawLoss();
            context.coverage().incrementCount("durable_permanent_network_losses");
            context.traceEvent(() -> "durable permanent loss of " + loss + " at " + instance);
            instance.network.setLoss(loss);
        }
    }

    private void restoreJournal(JournalSite backup) {
        // An instance refuses a journal with another secret.
        if (backup.secret().equals(sites.getLast().secret())) {
            checker.recordCause(Cause.STALE_JOURNAL);
            sites.getLast().database().restoreCopy(backup.database());
        }
    }

    /** One instance moves to the site. Each other one follows, stops, or keeps running with its journal. */
    private void switchSite(JournalSite site) {
        if (!site.equals(sites.getLast())) {
            checker.recordCause(Cause.STALE_JOURNAL);
            checker.recordCause(Cause.SECOND_JOURNAL);
            sites.remove(site);
            sites.add(site);
        }
        SimulatedInstance moved = random.drawElement(instances);
        for (SimulatedInstance instance : instances) {
            if (instance.equals(moved) || random.nextBoolean()) {
                instance.restartProcess(instance.equals(moved) || random.nextBoolean() ? site : null);
            }
        }
    }

    private JournalSite createEmptySite() {
        return new JournalSite(
                new MemoryDatabase(), new RequestSecret(random.drawBytes(32).toByteArray()));
    }

    /** Prefers a recent one, like a lagging replica. */
    private JournalSite drawBackup() {
        takeBackup();
        return backups.get(backups.size() - (int) random.drawLogUniform(1, backups.size() + 1L));
    }

    private SimulatedInstance drawInstance() {
        List<SimulatedInstance> holders =
                instances.stream().filter(SimulatedInstance::holdsJournal).toList();
        return random.drawElement(holders.isEmpty() || random.drawBoolean(0.2) ? instances : holders);
    }

    private InstanceNetwork.Loss drawLoss() {
        return random.drawElement(List.of(
                InstanceNetwork.Loss.ENVELOPES, InstanceNetwork.Loss.RECEIPTS, InstanceNetwork.Loss.EVERYTHING));
    }

    private void scheduleEnd(SimulatedInstance instance) {
        context.scheduler().scheduleAfter(random.drawLogUniform(100_000, 20_000_000), () -> {
            if (!hasEnded) {
                instance.endFaults();
            }
        });
    }
}
