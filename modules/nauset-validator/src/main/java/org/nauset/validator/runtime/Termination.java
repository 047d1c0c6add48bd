package org.nauset.validator.runtime;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.nauset.protocol.file.ConfigException;
import org.nauset.storage.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides once why a validator stops: on request, or because of the first failure on any thread. Thread-safe. */
public final class Termination {
    private static final Logger LOGGER = LoggerFactory.getLogger(Termination.class);

    private final String nodeName;
    private final CompletableFuture<Optional<Throwable>> outcome = new CompletableFuture<>();

    /** @param nodeName the subject of log messages */
    Termination(String nodeName) {
        this.nodeName = nodeName;
    }

    String getNodeName() {
        return nodeName;
    }

    void requestStop() {
        outcome.complete(Optional.empty());
    }

    /** For the process around a node that has a termination of its own. */
    public void reportLoggedFailure(NodeFailedException failure) {
        outcome.complete(Optional.of(failure));
    }

    /** Later failures are consequences of the first, or of the shutdown. */
    synchronized void reportFailure(Throwable failure) {
        String threadName = Thread.currentThread().getName();
        if (outcome.complete(Optional.of(failure))) {
            // An I/O error or a configuration error is the operator's to fix, and its stack trace would not help.
            boolean isDefect = !(failure instanceof IOException
                    || failure instanceof UncheckedIOException
                    || failure instanceof StorageException
                    || failure instanceof ConfigException);
            LOGGER.atError()
                    .setCause(isDefect ? failure : null)
                    .log(
                            "{} stops after a failure on thread={}: {}",
                            nodeName,
                            threadName,
                            isDefect ? failure : describeFailure(failure));
        } else {
            LOGGER.debug("Failure during shutdown on thread={}", threadName, failure);
        }
    }

    /** Adds the operating system's reason, unless the message already has it. */
    private static String describeFailure(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        String reason = String.valueOf(Throwables.getRootCause(failure).getMessage());
        return message.contains(reason) ? message : message + ": " + reason;
    }

    public boolean isStopping() {
        return outcome.isDone();
    }

    /** Runs listener when the validator starts to stop. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void addListener(Runnable listener) {
        outcome.thenRun(listener);
    }

    /** Returns the failure, which has been logged by then, or nothing after a requested stop. */
    Optional<Throwable> waitForOutcome() {
        Optional<Throwable> failure = outcome.join();
        synchronized (this) {
            return failure;
        }
    }
}
