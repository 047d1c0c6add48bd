package org.nauset.validator.runtime;

import java.util.Optional;
import java.util.function.Function;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.config.SoftwareVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running validator or observer. The first failure on any of its threads stops it. */
public abstract sealed class Node implements AutoCloseable permits Validator, Observer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    private final Termination termination;
    private final ResourceStack resources = new ResourceStack();
    private final StatusPublisher publisher;

    /**
     * @param assembly starts the parts, and puts them on the stack
     * @throws NodeFailedException if the node cannot start; the cause has been logged
     */
    Node(Termination termination, Function<ResourceStack, StatusPublisher> assembly) {
        this.termination = termination;
        LOGGER.info(
                "{} starts with softwareVersion={}, maxHeapBytes={}",
                termination.getNodeName(),
                SoftwareVersion.VERSION,
                Runtime.getRuntime().maxMemory());
        try {
            publisher = assembly.apply(resources);
        } catch (RuntimeException exception) {
            termination.reportFailure(exception);
            resources.closeResources(termination::reportFailure);
            Throwable cause = termination.waitForOutcome().orElse(exception);
            throw new NodeFailedException(
                    "%s cannot start: %s".formatted(termination.getNodeName(), cause.getMessage()), cause);
        }
    }

    public final ServiceStatus getStatus() {
        return publisher.getStatus();
    }

    /** Does not block. */
    public final void throwIfFailed() {
        if (termination.isStopping()) {
            waitForFailure().ifPresent(cause -> {
                throw new NodeFailedException(termination.getNodeName() + " has failed: " + cause.getMessage(), cause);
            });
        }
    }

    /** Blocks until the node starts to stop. Returns the failure, or nothing if it was closed. */
    public final Optional<Throwable> waitForFailure() {
        return termination.waitForOutcome();
    }

    /** Stops every thread and releases the ports and the data directory. Also required after a failure. */
    @Override
    public final void close() {
        termination.requestStop();
        resources.closeResources(failure -> {
            if (waitForFailure().isEmpty()) {
                LOGGER.warn("The shutdown is incomplete, so the next start recovers as after a crash", failure);
            }
        });
    }
}
