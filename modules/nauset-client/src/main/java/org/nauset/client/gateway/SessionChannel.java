package org.nauset.client.gateway;

import java.util.List;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.Delivery;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Opens sessions under one gateway key, sends their envelopes until they are final, and reads the key's receipts. It is the
 * durable gateway's access to the cluster, and decides nothing: the caller chooses the numbers and request digests, and
 * interprets the receipts. It needs protocol version 4. Thread-safe; no method blocks, and calls take effect in their order.
 */
public final class SessionChannel implements AutoCloseable {
    /** Its methods must not block. Lying validators alone can cause none of these calls. */
    public interface Listener {
        /**
         * Gets verified receipts with consecutive ordinals, except after {@link #handlePrunedReceipts}, and for the revocation
         * of a key that was never enrolled, which has ordinal 0. Nothing follows a revocation.
         */
        void handleReceipt(Receipt receipt);

        /** For diagnosis. It precedes the receipt with that ordinal, if this channel has sent its number. */
        default void handleDelivery(long ordinal, Delivery delivery) {}

        /**
         * More than f validators have deleted the next receipt, and no other one delivers it in time. The stream continues at the first retained
         * ordinal, or else with the next new entry.
         *
         * @param includesRevocation true if the key is revoked and no later receipt is retained, so that nothing follows
         */
        void handlePrunedReceipts(boolean includesRevocation);

        /** The channel calls this form. No entry before the next receipt has a block time after prunedEndMillis, which may be Long.MAX_VALUE. */
        default void handlePrunedReceipts(boolean includesRevocation, long prunedEndMillis) {
            handlePrunedReceipts(includesRevocation);
        }

        /** More than f validators have reported sessionId, so the gateway has or had it. It is repeated while no session is started. */
        void handleSessionId(SessionId sessionId);

        /** The result of {@link #getAdmissionLimit} has changed while instructions wait. */
        default void handleAdmissionChange() {}

        /** The channel has closed, by itself or through {@link #close}. After UNAVAILABLE a new one may succeed. */
        void handleClose(ClientException reason);
    }

    /**
     * @param attributes they include a request digest of 32 bytes
     * @param isCancelled if true, a cancellation with the same request digest is sent instead of the payload
     */
    public record Instruction(long sequence, Bytes payload, Attributes attributes, boolean isCancelled) {}

    private final SessionDriver driver;

    private SessionChannel(SessionDriver driver) {
        this.driver = driver;
    }

    /** Starts to read the receipts at fromOrdinal, and to ask for the session ID. */
    public static SessionChannel open(
            ClientContext context,
            Credentials credentials,
            GatewaySettings settings,
            long fromOrdinal,
            Listener listener) {
        return open(
                Gateway.createPorts(context, credentials),
                settings.adaptToKey(credentials.getKey()),
                fromOrdinal,
                listener);
    }

    /** Runs a channel in a simulation. Like the internal packages, this method may change in any release. */
    public static SessionChannel open(
            GatewayPorts ports, GatewaySettings settings, long fromOrdinal, Listener listener) {
        SessionDriver driver = new SessionDriver(ports, settings, fromOrdinal, listener);
        driver.start();
        return new SessionChannel(driver);
    }

    /** Stops sending every envelope, and asks for the session ID until {@link #startSession}. */
    public void endSession() {
        driver.scheduleCommand(driver::endSession);
    }

    /** Like {@link #endSession}, and then sends the request to replace currentId by its successor with nonce. */
    public void sendOpenSession(SessionId currentId, long nonce) {
        driver.scheduleCommand(() -> driver.sendOpenSession(currentId, nonce));
    }

    /** The following instructions belong to sessionId. */
    public void startSession(SessionId sessionId) {
        driver.scheduleCommand(() -> driver.startSession(sessionId));
    }

    /**
     * Signs each instruction, and resends it until a receipt has its number or shows a later session. A repeat that is cancelled
     * replaces the payload. Nothing is refused: the caller bounds the instructions, and keeps them within the sequence window.
     */
    public void sendInstructions(List<Instruction> instructions) {
        List<Instruction> copy = List.copyOf(instructions);
        driver.scheduleCommand(() -> driver.sendInstructions(copy));
    }

    /** A listener that cannot keep up pauses the receipts. Those of messages that have arrived already still reach it. */
    public void setReceiptsPaused(boolean isPaused) {
        driver.scheduleCommand(() -> driver.setReceiptsPaused(isPaused));
    }

    /**
     * Reports the instructions that wait for a higher {@link #getAdmissionLimit}.
     *
     * @param waitedMillis the age of the oldest
     * @param commitMillis how long it takes to save accepted ones
     */
    public void setWaitingInstructions(int waitingCount, long waitedMillis, long commitMillis) {
        driver.admission.setWaitingInstructions(waitingCount, driver.ports.getMillis() - waitedMillis, commitMillis);
    }

    /** A caller that observes it accepts no backlog at the onset of an overload. */
    public AdmissionLimit getAdmissionLimit() {
        return driver.admission.getLimit();
    }

    public GatewayStatistics getStatistics() {
        return driver.createStatistics();
    }

    /** Stops at once. Envelopes that were sent may still become final. */
    @Override
    public void close() {
        driver.close(new ClientException(ErrorCode.UNAVAILABLE, "the session channel is closed"));
    }
}
