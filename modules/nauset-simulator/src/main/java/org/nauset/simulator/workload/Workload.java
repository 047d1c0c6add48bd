package org.nauset.simulator.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** Poisson arrivals of instructions, enrolments, revocations and key publications. */
public final class Workload {
    private static final int MAX_CLIENT_COUNT = 24;

    private final SimulationContext context;
    private final ClusterKeys keys;
    private final LedgerChecker ledger;
    private final IntFunction<@Nullable SigningKey> memberKeys;
    private final List<ClientApi> validators;
    private final List<WorkloadClient> gateways = new ArrayList<>();
    private final KeyPublisher keyPublisher;
    private boolean isStopped;

    /** @param memberKeys the keys of the newest committee, by member index */
    public Workload(
            SimulationContext context,
            ClusterKeys keys,
            int gatewayCount,
            LedgerChecker ledger,
            IntFunction<@Nullable SigningKey> memberKeys,
            List<ClientApi> validators) {
        this.context = context;
        this.keys = keys;
        this.ledger = ledger;
        this.memberKeys = memberKeys;
        this.validators = validators;
        keyPublisher =
                new KeyPublisher(context, keys.clusterContext().getSigningContext(), ledger, memberKeys, validators);
        for (int index = 0; index < gatewayCount; index++) {
            addGateway(
                    keys.gatewayKeys().get(index),
                    keys.getGenesis().initialClients().get(index));
        }
    }

    public void startArrivals(double envelopesPerSecond) {
        double gapMicros = context.random().nextExponential() / envelopesPerSecond * EventScheduler.MICROS_PER_SECOND;
        context.scheduler().scheduleAfter((long) gapMicros, () -> {
            if (!isStopped) {
                handleArrival();
                startArrivals(envelopesPerSecond);
            }
        });
    }

    /** Produces about the largest block that the genesis permits. */
    public void submitBurst() {
        gateways.getFirst().submitMaximalInstructions();
    }

    /** Retries continue. */
    public void stopArrivals() {
        isStopped = true;
    }

    public int countUnsettled() {
        return gateways.stream().mapToInt(WorkloadClient::countUnsettled).sum() + keyPublisher.countUnsettled();
    }

    /** Describes a gateway that has waited for an outcome since before sinceMicros, or returns null if none has. */
    public @Nullable String findWaitingGateway(long sinceMicros) {
        return gateways.stream()
                .map(WorkloadClient::findApplication)
                .filter(application -> application != null && application.getProgressMicros() < sinceMicros)
                .map(String::valueOf)
                .findFirst()
                .orElse(null);
    }

    private void handleArrival() {
        SeededRandom random = context.random();
        if (ledger.getChanges().getCommittee().getRules().hasAttributes() && random.drawBoolean(0.08)) {
            keyPublisher.publishKeys();
        }
        if (gateways.size() < MAX_CLIENT_COUNT && random.drawBoolean(0.02)) {
            SigningKey key = keys.suite().generateSigningKey(random);
            ClientRole role = random.drawBoolean(0.8) ? ClientRole.GATEWAY : ClientRole.READER;
            int memberIndex = random.drawElement(
                            ledger.getChanges().getCommittee().members())
                    .memberIndex();
            addGateway(key, new ClientIdentity(role, memberIndex, Bytes.wrap(key.getPublicKey())))
                    .submitRegistration(EntryKind.ENROLMENT);
            if (random.drawBoolean(0.15)) {
                gateways.getLast().submitRegistration(EntryKind.REVOCATION);
            }
        } else if (gateways.size() > 1 && random.drawBoolean(0.01)) {
            // Gateway 0 is never revoked, so that the load lasts.
            gateways.get(random.nextInt(1, gateways.size())).submitRegistration(EntryKind.REVOCATION);
        } else {
            gateways.get((int) random.drawLogUniform(1, gateways.size() + 1L) - 1)
                    .submitInstructions();
        }
    }

    private WorkloadClient addGateway(SigningKey key, ClientIdentity identity) {
        // The second client has it in every run, because only that traffic names recipients.
        boolean hasSessionTraffic =
                gateways.size() == 1 || (!gateways.isEmpty() && context.random().drawBoolean(0.3));
        gateways.add(new WorkloadClient(
                context,
                keys,
                validators,
                key,
                identity,
                () -> memberKeys.apply(identity.memberIndex()),
                ledger,
                hasSessionTraffic));
        return gateways.getLast();
    }
}
