package org.nauset.validator.runtime;

import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import org.nauset.consensus.epoch.EpochRunner;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.Clock;
import org.nauset.validator.peer.NodeTransport;
import org.nauset.validator.peer.PeerInputHandler;

/**
 * The consensus thread. Each step takes a bounded batch from every input, runs the core, flushes the network and
 * publishes the status; the thread then parks until the core's deadline or the next input.
 */
final class ConsensusLoop implements PeerInputHandler {
    /** One round of units, shares and attestations of a 64-validator cluster. */
    private static final int MAX_LIVE_MESSAGES_PER_STEP = 256;
    /** One bulk message can hold megabytes. */
    private static final int MAX_BULK_MESSAGES_PER_STEP = 1;

    private static final int MAX_STORE_CALLBACKS_PER_STEP = 64;
    /** Keeps the published status fresh while the core has no deadline. */
    private static final long MAX_PARK_MILLIS = 500;

    /** Where the thread's input comes from; each source signals after it adds input. */
    record Inputs(WakeUpSignal signal, CallbackQueue storeCallbacks, PooledTaskRunner tasks, NodeTransport transport) {
        boolean hasBacklog() {
            return !storeCallbacks.isEmpty() || tasks.hasResults() || transport.hasInput();
        }
    }

    private final EpochRunner runner;
    private final Clock clock;
    private final Inputs inputs;
    private final ValidatorExtensions extensions;
    private final StatusPublisher publisher;
    private final Timer stepTimer;
    private boolean hasSkippedPeerInput;

    ConsensusLoop(
            EpochRunner runner,
            Clock clock,
            Inputs inputs,
            ValidatorExtensions extensions,
            StatusPublisher publisher,
            Timer stepTimer) {
        this.runner = runner;
        this.clock = clock;
        this.inputs = inputs;
        this.extensions = extensions;
        this.publisher = publisher;
        this.stepTimer = stepTimer;
    }

    /** Replays the store, calls onStarted, and runs steps until the validator stops. */
    void runUntilStopped(Termination termination, Runnable onStarted) {
        termination.addListener(inputs.signal()::wakeUp);
        runner.start();
        publisher.publishStatus();
        onStarted.run();
        while (!termination.isStopping()) {
            long deadlineMillis = runStep();
            if (!inputs.hasBacklog()) {
                long nowMillis = clock.getMonotonicMillis();
                long parkMillis = Math.clamp(deadlineMillis, nowMillis, nowMillis + MAX_PARK_MILLIS) - nowMillis;
                inputs.signal().waitForSignal(TimeUnit.MILLISECONDS.toNanos(parkMillis));
            }
        }
    }

    @Override
    public void handlePeerConnected(int peerIndex) {
        runner.handlePeerConnected(peerIndex);
    }

    @Override
    public void handleMessage(int peerIndex, VerifiedMessage message) {
        runner.handleMessage(peerIndex, message);
    }

    private long runStep() {
        long startNanos = System.nanoTime();
        // These release an own unit, a share or receipts, which would otherwise wait for a whole batch of peer input.
        boolean hasUrgentInput =
                !inputs.storeCallbacks().isEmpty() || inputs.tasks().hasCriticalResults();
        hasSkippedPeerInput = hasUrgentInput && !hasSkippedPeerInput;
        inputs.storeCallbacks().runCallbacks(MAX_STORE_CALLBACKS_PER_STEP);
        if (!hasSkippedPeerInput) {
            inputs.transport().pollInputs(this, MAX_LIVE_MESSAGES_PER_STEP, MAX_BULK_MESSAGES_PER_STEP);
        }
        inputs.tasks().deliverResults();
        long deadlineMillis = Math.min(runner.runStep(), extensions.runStep());
        inputs.transport().flushFrames();
        publisher.publishStatus();
        stepTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        return deadlineMillis;
    }
}
