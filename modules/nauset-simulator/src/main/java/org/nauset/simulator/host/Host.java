package org.nauset.simulator.host;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.TaskRunner;

/** Schedules the work of one process. */
public interface Host {
    /** Runs actions as part of the process. */
    @FunctionalInterface
    interface Scheduler {
        void scheduleAction(long delayMicros, Runnable action);
    }

    void scheduleStep(Runnable step);

    <T> void runTask(TaskRunner.Priority priority, Supplier<T> task, Consumer<T> onResult);

    /** Runs input now, as work of the consensus thread. */
    default void runInput(Runnable input) {
        input.run();
    }

    /** Runs delivery when the message has been read and verified. */
    default void receiveMessage(int peerIndex, PeerMessage message, Runnable delivery) {
        delivery.run();
    }

    default PeerNetwork decorateNetwork(PeerNetwork network) {
        return network;
    }
}
