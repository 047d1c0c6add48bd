package org.nauset.observer;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.observer.SyncStream;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stream to one validator, which it opens again after a failure. Only the getters are thread-safe; the other methods belong
 * to the event loop. At most one received message waits for the consensus thread.
 */
final class ValidatorLink implements SyncStream.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ValidatorLink.class);

    /** A validator sends two statuses per second. This also covers the handshake, and one chunk on a slow link. */
    private static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    private static final long MIN_RETRY_MILLIS = 250;
    private static final long MAX_RETRY_MILLIS = 2000;
    private static final long WARNING_INTERVAL_MILLIS = 60_000;

    /** After each status, so that a flood of them costs little. */
    private static final long STATUS_PAUSE_MILLIS = 2;

    /** Four status intervals. */
    private static final long ADVANCE_TIMEOUT_MILLIS = 2000;

    /** Above a status and a report of stored heights. */
    private static final int MAX_UNREQUESTED_FRAME_BYTES = 16 << 10;

    /** What all links share. */
    record Ports(
            ClientContext context,
            EventLoop eventLoop,
            List<Credentials> readers,
            Function<Bytes, VerifiedMessage> frameVerifier,
            Consumer<Input> inputHandler) {}

    /** @param onDelivered must run once the consensus thread has taken the message */
    record Input(int memberIndex, VerifiedMessage message, boolean isNewConnection, Runnable onDelivered) {}

    private final Ports ports;
    private final AtomicLong receivedBytes = new AtomicLong();

    private Member member;
    private @Nullable SyncStream stream;
    private int readerIndex;
    private int openRequestCount;
    private boolean hasWaitingInput;
    private long retryDelayMillis = MIN_RETRY_MILLIS;
    private long claimedHeight;
    private long nextWarningMillis = Long.MIN_VALUE;

    /** When the silent stream times out, or the next one opens. */
    private long deadlineMillis = Long.MIN_VALUE;

    private volatile boolean isConnected;
    private volatile long advancingUntilMillis = Long.MIN_VALUE;
    private volatile @Nullable ClientException lastError;

    ValidatorLink(Member member, Ports ports) {
        this.member = member;
        this.ports = ports;
    }

    boolean isConnected() {
        return isConnected;
    }

    boolean isAdvancing() {
        return isConnected ? getNowMillis() < advancingUntilMillis : lastError == null;
    }

    /** Returns 0 without a connection. */
    long getClaimedHeight() {
        return isConnected ? claimedHeight : 0;
    }

    /** A validator that no honest one has overtaken is not stalled, although its height stays during a pause or an idle round. */
    void recordClusterHeight(long clusterHeight) {
        if (isConnected && claimedHeight >= clusterHeight) {
            advancingUntilMillis = getNowMillis() + ADVANCE_TIMEOUT_MILLIS;
        }
    }

    long getReceivedBytes() {
        return receivedBytes.get();
    }

    /** Null while connected, and before the first failure. */
    @Nullable
    ClientException getLastError() {
        return lastError;
    }

    /** @param current the member in the newest epoch */
    void runStep(Member current) {
        if (!current.validatorPublicKey().equals(member.validatorPublicKey())
                || !current.clientAddress().equals(member.clientAddress())) {
            member = current;
            closeStream();
            deadlineMillis = Long.MIN_VALUE;
        }
        if (hasWaitingInput || getNowMillis() < deadlineMillis) {
            return;
        }
        if (stream != null) {
            handleEnd(new ClientException(
                    ErrorCode.UNAVAILABLE,
                    "validatorIndex=%s has sent nothing for timeoutMillis=%s"
                            .formatted(member.memberIndex(), SILENCE_TIMEOUT_MILLIS)));
        } else {
            deadlineMillis = getNowMillis() + SILENCE_TIMEOUT_MILLIS;
            openStream();
        }
    }

    void sendRequest(Bytes request) {
        if (stream != null && isConnected) {
            openRequestCount++;
            stream.sendRequest(request);
        }
    }

    void closeStream() {
        isConnected = false;
        openRequestCount = 0;
        if (stream != null) {
            stream.close();
            stream = null;
        }
    }

    @Override
    public int getMaxFrameBytes() {
        return openRequestCount > 0 ? PeerMessage.MAX_FRAME_BYTES : MAX_UNREQUESTED_FRAME_BYTES;
    }

    @Override
    public void handleProgress(int sizeBytes) {
        receivedBytes.addAndGet(sizeBytes);
        deadlineMillis = getNowMillis() + SILENCE_TIMEOUT_MILLIS;
    }

    @Override
    public void handleFrame(Bytes frame) {
        SyncStream source = Objects.requireNonNull(stream);
        VerifiedMessage verified = ports.frameVerifier().apply(frame);
        switch (verified.getMessage()) {
            case PeerStatus status -> {
                if (status.certifiedHeight() > claimedHeight) {
                    advancingUntilMillis = getNowMillis() + ADVANCE_TIMEOUT_MILLIS;
                }
                claimedHeight = status.certifiedHeight();
                source.reportEpoch(verified.getEpoch());
            }
            case StoredHeights _ -> {}
            case BlockReply _, SnapshotReply _ when openRequestCount > 0 -> openRequestCount--;
            default ->
                throw new MalformedException(
                        "messageType=" + verified.getMessage().getType() + " was not requested");
        }
        boolean isNewConnection = !isConnected;
        if (isNewConnection) {
            isConnected = true;
            lastError = null;
            retryDelayMillis = MIN_RETRY_MILLIS;
        }
        hasWaitingInput = true;
        ports.inputHandler()
                .accept(new Input(
                        member.memberIndex(),
                        verified,
                        isNewConnection,
                        () -> scheduleResumption(
                                source, verified.getMessage().getType().isBulk() ? 0 : STATUS_PAUSE_MILLIS)));
    }

    /** One validator's refusal may be a lie, so it changes the key only on this link. */
    @Override
    public void handleEnd(ClientException error) {
        closeStream();
        lastError = error;
        if (error.getCode() == ErrorCode.REVOKED || error.getCode() == ErrorCode.NOT_ENROLLED) {
            readerIndex = (readerIndex + 1) % ports.readers().size();
        }
        deadlineMillis = getNowMillis() + retryDelayMillis;
        retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_MILLIS);
        if (error.getCode() != ErrorCode.UNAVAILABLE && getNowMillis() >= nextWarningMillis) {
            nextWarningMillis = getNowMillis() + WARNING_INTERVAL_MILLIS;
            LOGGER.warn("A validator has refused this observer: {}", error.getMessage());
        } else {
            LOGGER.debug("A stream has ended: {}", error.getMessage());
        }
    }

    private void openStream() {
        try {
            stream = new SyncStream(
                    ports.context(), ports.readers().get(readerIndex), member.memberIndex(), ports.eventLoop(), this);
        } catch (RuntimeException exception) {
            // A key in an HSM may fail to sign the token.
            handleEnd(new ClientException(ErrorCode.UNAVAILABLE, "cannot open a stream: " + exception.getMessage()));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void scheduleResumption(SyncStream source, long delayMillis) {
        ports.eventLoop().schedule(() -> resumeStream(source), delayMillis, TimeUnit.MILLISECONDS);
    }

    private void resumeStream(SyncStream source) {
        hasWaitingInput = false;
        if (source.equals(stream)) {
            deadlineMillis = getNowMillis() + SILENCE_TIMEOUT_MILLIS;
            source.requestFrame();
        }
    }

    private static long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
