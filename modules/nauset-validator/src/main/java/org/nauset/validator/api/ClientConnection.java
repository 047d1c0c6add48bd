package org.nauset.validator.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.rate.TokenBucket;
import org.nauset.validator.api.fairness.Account;
import org.nauset.validator.api.fairness.FairExecutor;
import org.nauset.validator.api.fairness.RefusalBudget;
import org.nauset.validator.api.fairness.SharedResource.Allocation;

/**
 * One TCP connection, which is accepted, then registered with an event loop, then authenticated. Until its registration
 * only the accepting event loop calls it, and afterwards only its own.
 */
final class ClientConnection {
    /** Time for the error that names the cause to reach the client. */
    private static final int CLOSE_DELAY_SECONDS = 1;

    /** A gateway starts a few calls per connection and fault. A connection that starts more is throttled. */
    private static final int UNTHROTTLED_CALLS_PER_SECOND = 2;

    private static final int UNTHROTTLED_CALL_BURST = 32;
    private static final long THROTTLE_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A suspended connection passes one buffer at this interval, so its client learns if the validator has stopped ordering. */
    private static final int MAX_SUSPENSION_SECONDS = 10;

    private record SuspendedRead(Runnable action, Future<?> timer) {}

    private final Channel channel;
    private final InetSocketAddress remoteAddress;
    private final EventExecutor acceptingLoop;
    private final ApiResources resources;
    private final ServiceExecutors executors;
    private final ApiLimits limits;
    private final Allocation handshakeSlot;
    /** Everything received before the authentication, since gRPC may hold all of it. */
    private final Allocation handshakeBytes;

    private final StreamMeter streamMeter =
            new StreamMeter(new BufferCharge(this::allocateBuffers), task -> scheduleTask(task, 0));
    private final Future<?> authenticationTimer;
    private final Map<Caller, Bytes> verifiedSignatures = new HashMap<>();
    private final List<Runnable> closeActions = new ArrayList<>();
    private final AtomicBoolean isClosing = new AtomicBoolean();
    private final TokenBucket callRate =
            new TokenBucket(UNTHROTTLED_CALLS_PER_SECOND, UNTHROTTLED_CALL_BURST, System.nanoTime());

    /** Pays for throttled reads: the remote address, and later the first caller. */
    private Account account;

    /** The buffers that wait while the connection is throttled. Null before the authentication. */
    private @Nullable Allocation waitingInput;

    private long waitingBytes;
    private Runnable taskCancellation = () -> {};
    private long receivedBytes;
    private boolean isRegistered;
    private boolean hasStartedHandshake;
    private volatile long idleFromNanos = System.nanoTime();

    private long throttleEndNanos = System.nanoTime();
    private int badSignatureCount;
    /** The Submit streams that have overdrawn their credit. */
    private int suspensionCount;

    private final AtomicLong promisedCredit = new AtomicLong();

    private @Nullable SuspendedRead suspendedRead;

    ClientConnection(
            Channel channel,
            EventExecutor acceptingLoop,
            ApiResources resources,
            ServiceExecutors executors,
            ApiLimits limits) {
        this.limits = limits;
        this.channel = channel;
        this.acceptingLoop = acceptingLoop;
        this.resources = resources;
        this.executors = executors;
        remoteAddress = (InetSocketAddress) channel.remoteAddress();
        account = Account.createForAddress(remoteAddress.getAddress());
        handshakeSlot = Objects.requireNonNull(resources.tryAllocate(ResourceKind.HANDSHAKES, account, 0, this));
        handshakeBytes = allocateBuffers();
        authenticationTimer = acceptingLoop.schedule(
                this::tryClose, limits.authenticationTimeout().toMillis(), TimeUnit.MILLISECONDS);
        closeActions.add(this::endHandshake);
        closeActions.add(() -> taskCancellation.run());
        // At the capacity, this closes another connection or this one.
        handshakeSlot.setAmount(1);
    }

    InetSocketAddress getRemoteAddress() {
        return remoteAddress;
    }

    /** Thread-safe. */
    boolean isOpen() {
        return channel.isOpen();
    }

    EventExecutor getEventLoop() {
        return channel.eventLoop();
    }

    Account getAccount() {
        return account;
    }

    /** Thread-safe. Runs task on the event loop, unless the validator is stopping. */
    void scheduleTask(Runnable task, long delayMillis) {
        try {
            var _ = getEventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException exception) {
            // Stopping closes every connection.
        }
    }

    /** For steps that do not block. */
    FairExecutor getCallExecutor() {
        return executors.getLoopExecutors(getEventLoop()).calls();
    }

    void runAtClose(Runnable action) {
        closeActions.add(action);
    }

    /** A connection has at most one waiting task, which ends with it. */
    void submitTask(FairExecutor executor, Runnable action) {
        taskCancellation = () -> executor.cancelTask(account, action);
        executor.submitTask(account, action);
    }

    /** @param registration passes the channel to gRPC, unless the connection has been closed meanwhile */
    void registerChannel(Runnable registration) {
        if (!isClosing.get()) {
            isRegistered = true;
            handshakeSlot.resetAge();
            channel.pipeline().addFirst(new ReadThrottle(this), new MemoryErrorReporter(executors.getFailureHandler()));
            registration.run();
            var _ = channel.closeFuture().addListener(_ -> closeActions.forEach(Runnable::run));
        }
    }

    /** Thread-safe. Evicting a recent handshake would waste its CPU time, and in a burst none would complete. */
    boolean isIdle() {
        return System.nanoTime() - idleFromNanos >= 0;
    }

    void recordInput() {
        if (isAuthenticated()) {
            idleFromNanos = System.nanoTime() + limits.minIdleTime().toNanos();
        }
    }

    /** Whether the next received buffer must wait for a turn. */
    boolean isThrottled() {
        return !isAuthenticated()
                || suspensionCount > 0
                || hasExceededCallRate()
                || !getRefusalBudget().hasRoom(account.memberIndex());
    }

    void recordWaitingBytes(int sizeBytes) {
        receivedBytes += sizeBytes;
        handshakeBytes.setAmount(receivedBytes);
        addWaitingBytes(sizeBytes);
    }

    void recordPassedBytes(int sizeBytes) {
        addWaitingBytes(-sizeBytes);
    }

    /** @param queuedCount the envelopes that were neither refused nor repeated */
    void recordSubmitRequest(int envelopeCount, int queuedCount) {
        getRefusalBudget().recordRequest(account.memberIndex(), envelopeCount, queuedCount);
    }

    /** A suspended connection is not read, so its input waits in the socket, where it needs no heap. */
    void addSuspensions(int count) {
        suspensionCount += count;
        if (suspensionCount == 0 && suspendedRead != null) {
            SuspendedRead read = suspendedRead;
            suspendedRead = null;
            if (read.timer().cancel(false)) {
                scheduleRead(read.action());
            }
        }
    }

    /** Records the initial credit of a status, which the next Submit stream may use. */
    void recordPromisedCredit(long limit) {
        promisedCredit.accumulateAndGet(limit, Math::max);
    }

    long takePromisedCredit() {
        return promisedCredit.getAndSet(0);
    }

    void scheduleRead(Runnable read) {
        if (!isAuthenticated()) {
            ServiceExecutors.LoopExecutors loop = executors.getLoopExecutors(getEventLoop());
            submitTask(hasStartedHandshake ? loop.startedHandshakes() : loop.newHandshakes(), () -> {
                if (!hasStartedHandshake) {
                    idleFromNanos = System.nanoTime()
                            + limits.computeHandshakeGracePeriod().toNanos();
                    hasStartedHandshake = true;
                    addFrameHandlers();
                }
                handshakeSlot.resetAge();
                read.run();
            });
        } else if (suspensionCount > 0) {
            suspendedRead =
                    new SuspendedRead(read, getEventLoop().schedule(read, MAX_SUSPENSION_SECONDS, TimeUnit.SECONDS));
        } else if (hasExceededCallRate()) {
            submitTask(getCallExecutor(), read);
        } else if (isThrottled()) {
            getRefusalBudget().deferRead(account.memberIndex(), read);
        } else {
            getEventLoop().execute(read);
        }
    }

    /** Must be called while gRPC starts the call. */
    void recordCall(boolean chargesResponses) {
        streamMeter.recordCall(chargesResponses);
        long nowNanos = System.nanoTime();
        if (!callRate.tryConsume(1, nowNanos)) {
            throttleEndNanos = nowNanos + THROTTLE_DURATION_NANOS;
        }
    }

    boolean hasVerifiedToken(AuthenticationToken token) {
        Bytes signature = verifiedSignatures.get(token.caller());
        return signature != null
                && MessageDigest.isEqual(
                        signature.toByteArray(), token.signature().toByteArray());
    }

    /** @throws RefusalException if one more caller would exceed a limit */
    void addVerifiedToken(AuthenticationToken token, Account callerAccount) throws RefusalException {
        if (!verifiedSignatures.containsKey(token.caller())) {
            if (verifiedSignatures.size() == ApiLimits.MAX_CALLERS_PER_CONNECTION) {
                throw new RefusalException(ApiLimits.createLimitError(
                        "callersPerConnection would exceed the limit=" + ApiLimits.MAX_CALLERS_PER_CONNECTION));
            }
            runAtClose(resources.allocateSlot(ResourceKind.CONNECTIONS, callerAccount, this)::release);
        }
        if (!isAuthenticated()) {
            account = callerAccount;
            endHandshake();
            waitingInput = allocateBuffers();
            runAtClose(waitingInput::release);
        }
        verifiedSignatures.put(token.caller(), token.signature());
        recordInput();
    }

    void recordBadSignature() {
        if (++badSignatureCount == ApiLimits.MAX_BAD_SIGNATURES_PER_CONNECTION) {
            var _ = getEventLoop().schedule(this::tryClose, CLOSE_DELAY_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** Returns an error once the connection has used up its bad signatures; no signature is checked after that. */
    @Nullable
    ApiError findBadSignatureError() {
        return badSignatureCount < ApiLimits.MAX_BAD_SIGNATURES_PER_CONNECTION
                ? null
                : ServiceStatus.createUnavailableError("this connection closes after badSignatureCount="
                        + badSignatureCount + " invalid signatures or tokens of keys that are not enrolled");
    }

    /** Thread-safe. Returns false if it has been called before. */
    boolean tryClose() {
        if (isClosing.getAndSet(true)) {
            return false;
        }
        try {
            acceptingLoop.execute(this::closeChannel);
        } catch (RejectedExecutionException exception) {
            // The validator is stopping, which closes every connection.
        }
        return true;
    }

    /** Thread-safe. */
    void scheduleClose(long delayMillis) {
        var _ = acceptingLoop.schedule(this::tryClose, delayMillis, TimeUnit.MILLISECONDS);
    }

    void closeIfUnregistered() {
        if (!isRegistered) {
            tryClose();
        }
    }

    /** Closes below the pipeline, whose graceful shutdown would wait for the client. */
    private void closeChannel() {
        if (isRegistered) {
            getEventLoop().execute(() -> channel.unsafe().close(channel.newPromise()));
        } else {
            channel.unsafe().closeForcibly();
            closeActions.forEach(Runnable::run);
        }
    }

    /** gRPC adds its TLS handler after the registration. A closed channel has no handlers. */
    private void addFrameHandlers() {
        ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
        if (tlsContext != null) {
            List<ChannelHandler> handlers = List.of(
                    new FrameCopier(),
                    new BacklogMeter(new BufferCharge(this::allocateBuffers)),
                    streamMeter.createHandler(),
                    new MemoryErrorReporter(executors.getFailureHandler()));
            handlers.reversed().forEach(handler -> channel.pipeline().addAfter(tlsContext.name(), null, handler));
        }
    }

    private Allocation allocateBuffers() {
        return Objects.requireNonNull(resources.tryAllocate(ResourceKind.BUFFERED_BYTES, account, 0, this));
    }

    private void addWaitingBytes(int sizeBytes) {
        waitingBytes += sizeBytes;
        if (waitingInput != null) {
            waitingInput.setAmount(isThrottled() ? waitingBytes : 0);
        }
    }

    private RefusalBudget getRefusalBudget() {
        return executors.getLoopExecutors(getEventLoop()).refusals();
    }

    private boolean hasExceededCallRate() {
        return System.nanoTime() - throttleEndNanos < 0;
    }

    private boolean isAuthenticated() {
        return !verifiedSignatures.isEmpty();
    }

    private void endHandshake() {
        handshakeSlot.release();
        handshakeBytes.release();
        authenticationTimer.cancel(false);
    }
}
