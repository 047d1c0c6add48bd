package org.nauset.simulator.fault;

import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SimulationContext;

/** An honest validator's configured key in an HSM. During the fault period, the HSM has outages and also fails single calls. */
final class RemoteKeyFaults {
    private static final long INTERVAL_MICROS = 1_500_000;
    private static final double OUTAGE_PROBABILITY = 0.2;
    private static final double CALL_FAILURE_PROBABILITY = 0.04;

    private final SimulationContext context;
    private final long periodMicros;
    private long intervalEndMicros;
    private boolean isOffline;

    private RemoteKeyFaults(SimulationContext context, long periodMicros) {
        this.context = context;
        this.periodMicros = periodMicros;
    }

    /** Call before the validators start. */
    static void assignRemoteKeys(SimulatedCluster cluster, long periodMicros) {
        for (SimulatedValidator validator : cluster.listValidators(SimulatedValidator::isHonest)) {
            validator.setKeyDecorator(new RemoteKeyFaults(cluster.getContext(), periodMicros)::decorateKey);
        }
    }

    private SigningKey decorateKey(SigningKey key) {
        return new SigningKey() {
            @Override
            public byte[] sign(byte[] message) {
                if (drawFailure()) {
                    context.coverage().incrementCount("remote_key_failures");
                    throw new KeyUnavailableException("the HSM is offline", null);
                }
                return key.sign(message);
            }

            @Override
            public byte[] getPublicKey() {
                return key.getPublicKey();
            }

            @Override
            public boolean isRemote() {
                return true;
            }
        };
    }

    private boolean drawFailure() {
        long nowMicros = context.getNowMicros();
        if (nowMicros >= intervalEndMicros) {
            intervalEndMicros = nowMicros + INTERVAL_MICROS;
            isOffline = context.random().drawBoolean(OUTAGE_PROBABILITY);
        }
        return nowMicros < periodMicros && (isOffline || context.random().drawBoolean(CALL_FAILURE_PROBABILITY));
    }
}
