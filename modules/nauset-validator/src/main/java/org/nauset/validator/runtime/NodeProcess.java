package org.nauset.validator.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintStream;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a validator or an observer as the only job of this process. */
public final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);

    /** After this the process exits regardless, which the store treats like a crash. */
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    private NodeProcess() {}

    /**
     * Returns on SIGTERM, SIGINT or a failure.
     *
     * @param lifecycle starts the node, waits until the termination is stopping, and closes the node
     * @return the exit code, which the caller must pass to System.exit
     */
    public static int runUntilStopped(String nodeName, Consumer<Termination> lifecycle) {
        Termination termination = new Termination(nodeName);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> termination.reportFailure(failure));
        AsyncOutputStream standardError =
                new AsyncOutputStream(System.err, new ThreadPools(termination::reportFailure));
        System.setErr(new PrintStream(standardError, false, System.err.charset()));
        Thread lifecycleThread = Thread.ofPlatform()
                .name("nauset-lifecycle")
                .daemon()
                .start(() -> {
                    lifecycle.accept(termination);
                    LOGGER.info("{} has stopped", nodeName);
                });
        // Every exit passes through this hook, System.exit after a failure included.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            termination.requestStop();
            Uninterruptibles.joinUninterruptibly(lifecycleThread, SHUTDOWN_TIMEOUT);
            standardError.close();
        }));
        return termination.waitForOutcome().isPresent() ? 1 : 0;
    }
}
