package org.nauset.gateway.internal.session;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance of a durable gateway. For one thread.
 *
 * <pre>
 * CONNECTING, STANDBY -> RECOVERING   it has taken the journal
 * RECOVERING -> ACTIVE                it has read the receipt of its open_session, or of the revocation
 * ACTIVE -> RECOVERING                it needs a new session
 * any -> CONNECTING                   the journal has failed, or is no longer this instance's
 * CONNECTING -> STANDBY               another instance holds the journal, or the cluster has no sessions yet
 * </pre>
 */
public final class GatewayStateMachine implements AutoCloseable {
    /** The longest time between two steps, which also serve as the heartbeat and as retries. */
    public static final long STEP_INTERVAL_MILLIS = 250;

    /** Of the new requests of one step. It may take as many again from those that have waited for credit. */
    public static final int MAX_STEP_REQUEST_COUNT = 2048;

    /** Even on a slow link, a step must end before its session counts as suspended, and before a standby takes the journal. */
    public static final int MAX_STEP_PAYLOAD_BYTES = 4 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayStateMachine.class);

    private final InstanceContext context;
    private final Runnable wakeUpHandler;
    private final TakeoverTimer takeoverTimer = new TakeoverTimer();
    private volatile DurableStatus status = new DurableStatus(Phase.CONNECTING, "the gateway is starting", 0, null);
    private @Nullable JournalHolder holder;
    /** Until then, a failure of the journal that is not transient is an error of the configuration. */
    private boolean hasStarted;

    /** @param wakeUpHandler asks for a step, on any thread */
    public GatewayStateMachine(InstanceContext context, Runnable wakeUpHandler) {
        this.context = context;
        this.wakeUpHandler = wakeUpHandler;
    }

    /**
     * Processes the cluster's events and requests in one transaction. Each request gets a reply, now or in a later step, unless
     * this throws.
     *
     * @return whether events remain, so that the next step should follow at once
     * @throws RuntimeException after a permanent failure, upon which the caller closes the state machine
     */
    public boolean runStep(List<Request> requests) {
        try {
            JournalHolder current = holder == null ? tryTakeJournal() : holder;
            if (current != null) {
                holder = current;
                hasStarted = true;
                boolean hasMoreEvents = current.runStep(requests);
                updateStatus(current.createStatus());
                return hasMoreEvents;
            }
        } catch (JournalException exception) {
            if (!hasStarted && !exception.isTransient()) {
                throw new IllegalStateException("cannot open the journal: " + exception.getMessage(), exception);
            }
            releaseJournal(Phase.CONNECTING, "the journal is unavailable: " + exception.getMessage());
        } catch (ClientException error) {
            if (error.getCode() != ErrorCode.UNAVAILABLE) {
                throw error;
            }
            releaseJournal(Phase.CONNECTING, "the session has ended: " + error.getMessage());
        }
        requests.forEach(request -> request.refuseAsUnavailable(status.detail()));
        return false;
    }

    /** Thread-safe. It shows the loss of the journal before any request is refused for that. */
    public DurableStatus getStatus() {
        return status;
    }

    @Override
    public void close() {
        releaseJournal(Phase.CLOSED, "the gateway is closed");
    }

    private @Nullable JournalHolder tryTakeJournal() throws JournalException {
        // The header is read first, because its verification may advance the committee.
        boolean hasReachedCluster = context.cluster().getVerifiedHeader() != null;
        ProtocolRules rules = context.cluster().getCommittee().getRules();
        OptionalLong holderHeight = context.journal().readHolderHeight();
        if (!rules.hasSessions()) {
            if (hasReachedCluster) {
                becomeStandby("the cluster has protocol_version=" + rules.version()
                        + "; this release pays only once protocol_version=" + ProtocolRules.SESSION_VERSION
                        + " is active");
            } else {
                status = new DurableStatus(
                        Phase.CONNECTING, "no validator has reported the cluster's protocol version", 0, null);
            }
            return null;
        }
        boolean isForced = takeoverTimer.isTakeoverDue(
                holderHeight, context.getVerifiedHeight(), context.clock().getMonotonicMillis());
        HeldJournal journal = context.journal().tryTakeJournal(isForced);
        if (journal == null) {
            becomeStandby("this instance is a standby; another one holds the journal");
            return null;
        }
        if (isForced) {
            takeoverTimer.recordTakeover(context.clock().getMonotonicMillis());
            LOGGER.warn(
                    "Took the journal from an instance that has not advanced beyond height={}", holderHeight.orElse(0));
        }
        return new JournalHolder(context, journal, wakeUpHandler);
    }

    private void becomeStandby(String detail) {
        hasStarted = true;
        updateStatus(new DurableStatus(Phase.STANDBY, detail, 0, null));
    }

    private void releaseJournal(Phase phase, String detail) {
        updateStatus(new DurableStatus(phase, detail, 0, null));
        if (holder != null) {
            holder.close();
            holder = null;
        }
        context.journal().releaseJournal();
    }

    private void updateStatus(DurableStatus next) {
        if (next.phase() == Phase.CONNECTING) {
            if (!next.detail().equals(status.detail())) {
                LOGGER.warn("phase={}: {}", next.phase(), next.detail());
            }
        } else if (next.phase() != status.phase() && next.phase() != Phase.CLOSED) {
            LOGGER.info("phase={}: {}", next.phase(), next.detail());
        }
        status = next;
    }
}
