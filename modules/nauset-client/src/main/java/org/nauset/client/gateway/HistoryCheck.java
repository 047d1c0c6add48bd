package org.nauset.client.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * Finds how many entries a gateway has before it signs a payload under a number that it has assigned, whatever f validators
 * say. Only the event loop uses it.
 *
 * <p>The result is the (f + 1)-th highest report, so an honest validator has that many entries. It is accepted once a quorum has
 * reported no more. A quorum includes an honest signer of every checkpoint, so no entry that was certified before the check is missed.
 */
final class HistoryCheck {
    private static final long MIN_HEDGE_DELAY_MILLIS = 500;
    private static final long MAX_HEDGE_DELAY_MILLIS = 1000;

    private static final long MIN_RETRY_MILLIS = 100;
    private static final long MAX_RETRY_MILLIS = 800;

    private final GatewayPorts ports;
    private final Runnable eventHandler;
    private final long startMillis;

    /** In the order in which they are asked. */
    private final List<Probe> probes = new ArrayList<>();

    private ValidatorDirectory directory;

    /** Until then, only a quorum and a replacement for each failure are asked. */
    private long hedgeMillis = Long.MAX_VALUE;

    /** @param eventHandler must call {@link #runStep} */
    HistoryCheck(GatewayPorts ports, Runnable eventHandler) {
        this.ports = ports;
        this.eventHandler = eventHandler;
        startMillis = ports.getMillis();
        directory = ports.getDirectory();
        createProbes();
    }

    /** The ordinal below which all entries precede the end of the check, or -1 while that is unknown. */
    long findEndOrdinal() {
        if (countReplies() < directory.getCommittee().getQuorumSize()
                || directory.getCommittee().epoch() != ports.getCommittee().epoch()) {
            return -1;
        }
        long endOrdinal = probes.stream()
                .map(probe -> probe.highestOrdinal)
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(directory.getCommittee().getFaultBound());
        long confirmationCount = probes.stream()
                .filter(probe -> probe.lowestOrdinal <= endOrdinal)
                .count();
        return confirmationCount >= directory.getCommittee().getQuorumSize() ? endOrdinal : -1;
    }

    /** Sends the status requests that are due, and returns when to call it again. */
    long runStep(long nowMillis) {
        if (directory.getCommittee().epoch() != ports.getCommittee().epoch()) {
            close();
            directory = ports.getDirectory();
            createProbes();
        }
        Committee committee = directory.getCommittee();
        // While more than f are silent, the validators are probably busy with other gateways' handshakes.
        if (hedgeMillis == Long.MAX_VALUE && countReplies() >= committee.getQuorumSize() - committee.getFaultBound()) {
            hedgeMillis = nowMillis
                    + Math.max(MIN_HEDGE_DELAY_MILLIS, Math.min(MAX_HEDGE_DELAY_MILLIS, nowMillis - startMillis));
        }
        boolean isHedging = nowMillis >= hedgeMillis;
        long dueMillis = isHedging ? Long.MAX_VALUE : hedgeMillis;
        int missingCount = isHedging ? probes.size() : directory.getCommittee().getQuorumSize();
        for (Probe probe : probes) {
            if (missingCount == 0) {
                break;
            }
            missingCount -= probe.hasFailed ? 0 : 1;
            if (nowMillis >= probe.dueMillis) {
                probe.requestStatus();
            }
            dueMillis = Math.min(dueMillis, probe.dueMillis);
        }
        return dueMillis;
    }

    long getStartMillis() {
        return startMillis;
    }

    ClientException createWaitError() {
        return new ClientException(
                ErrorCode.UNAVAILABLE,
                "nothing is signed until quorumSize=" + directory.getCommittee().getQuorumSize()
                        + " current validators agree where the gateway's history ends; replyCount=" + countReplies());
    }

    void close() {
        probes.forEach(Probe::closeConnection);
    }

    private long countReplies() {
        return probes.stream().filter(probe -> probe.highestOrdinal >= 0).count();
    }

    private void createProbes() {
        probes.clear();
        directory
                .listValidators(
                        ports.getIdentity().memberIndex(),
                        new Random(ports.getRandom().nextLong()))
                .forEach(validatorIndex -> probes.add(new Probe(validatorIndex)));
    }

    /** Polls one validator, because honest ones differ while an earlier process's envelopes become final. */
    private final class Probe implements GatewayConnection.Listener {
        private final int validatorIndex;
        private @Nullable GatewayConnection connection;

        /** The range of the next ordinals that the validator has reported; empty before the first. */
        private long lowestOrdinal = Long.MAX_VALUE;

        private long highestOrdinal = -1;
        private boolean hasFailed;
        private int attemptCount;

        /** Long.MAX_VALUE while a request is open. */
        private long dueMillis = startMillis;

        Probe(int validatorIndex) {
            this.validatorIndex = validatorIndex;
        }

        @Override
        public void handleStatus(@Nullable GatewayStatus status) {
            hasFailed = status == null || status.getNextOrdinal() < 0;
            if (status != null && !hasFailed) {
                lowestOrdinal = Math.min(lowestOrdinal, status.getNextOrdinal());
                highestOrdinal = Math.max(highestOrdinal, status.getNextOrdinal());
            }
            dueMillis = ports.getMillis()
                    + Backoff.drawDelay(MIN_RETRY_MILLIS, attemptCount++, MAX_RETRY_MILLIS, ports.getRandom());
            eventHandler.run();
        }

        @Override
        public void handleFailure(ClientException error) {
            closeConnection();
            handleStatus(null);
        }

        void requestStatus() {
            if (connection == null) {
                connection = ports.openConnection(validatorIndex, this);
            }
            dueMillis = Long.MAX_VALUE;
            connection.requestStatusAndEpoch();
        }

        void closeConnection() {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }
    }
}
