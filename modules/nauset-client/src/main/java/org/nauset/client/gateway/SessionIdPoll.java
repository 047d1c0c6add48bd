package org.nauset.client.gateway;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * Asks validators for the gateway's session ID, and reports each ID on which more than f agree. It starts with f + 1 validators,
 * and adds as many whenever it has not been stopped in time, because liars and a lagging validator can agree on an earlier ID.
 * Only the event loop uses it.
 */
final class SessionIdPoll {
    /** A little more than opening a session usually takes. */
    private static final long WIDENING_INTERVAL_MILLIS = 1000;

    private final GatewayPorts ports;
    private final Consumer<SessionId> idHandler;
    private final Runnable eventHandler;
    // Both by validator index.
    private final Map<Integer, StatusProbe> probes = new LinkedHashMap<>();
    private final Map<Integer, SessionId> reportedIds = new HashMap<>();

    /** The validators of epoch, in the order in which they are asked. */
    private List<Integer> validatorIndexes = List.of();

    /** -1 while the poll is stopped. */
    private int epoch = -1;

    private long wideningMillis;

    SessionIdPoll(GatewayPorts ports, Consumer<SessionId> idHandler, Runnable eventHandler) {
        this.ports = ports;
        this.idHandler = idHandler;
        this.eventHandler = eventHandler;
    }

    /** Starts the poll if it is stopped. Returns when to call it again. */
    long runStep(long nowMillis) {
        ValidatorDirectory directory = ports.getDirectory();
        if (directory.getCommittee().epoch() != epoch) {
            stopPolling();
            epoch = directory.getCommittee().epoch();
            validatorIndexes = directory.listValidators(
                    ports.getIdentity().memberIndex(),
                    new Random(ports.getRandom().nextLong()));
            wideningMillis = nowMillis;
        }
        if (nowMillis >= wideningMillis) {
            wideningMillis = nowMillis + WIDENING_INTERVAL_MILLIS;
            validatorIndexes.stream()
                    .skip(probes.size())
                    .limit(directory.getCommittee().getFaultBound() + 1L)
                    .forEach(index -> probes.put(index, createProbe(index)));
        }
        long dueMillis = wideningMillis;
        for (StatusProbe probe : probes.values()) {
            dueMillis = Math.min(dueMillis, probe.runStep(nowMillis));
        }
        return dueMillis;
    }

    void stopPolling() {
        probes.values().forEach(StatusProbe::stopProbe);
        probes.clear();
        reportedIds.clear();
        epoch = -1;
    }

    private StatusProbe createProbe(int validatorIndex) {
        return new StatusProbe(ports, validatorIndex, eventHandler) {
            @Override
            void processStatus(GatewayStatus status) {
                recordStatus(validatorIndex, status);
            }
        };
    }

    private void recordStatus(int validatorIndex, GatewayStatus status) {
        SessionId id;
        try {
            id = new SessionId(status.getSessionNumber(), status.getSessionNonce());
        } catch (MalformedException exception) {
            // Only a liar reports an ID that no gateway can have.
            return;
        }
        reportedIds.put(validatorIndex, id);
        Committee committee = ports.getCommittee();
        if (committee.epoch() == epoch && Collections.frequency(reportedIds.values(), id) > committee.getFaultBound()) {
            // A repeat needs new reports.
            reportedIds.values().removeIf(id::equals);
            idHandler.accept(id);
        }
    }
}
