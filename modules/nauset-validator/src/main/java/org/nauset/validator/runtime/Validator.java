package org.nauset.validator.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.config.SoftwareVersion;
import org.nauset.validator.config.ValidatorConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running validator. The first failure on any of its threads stops it: the consensus thread takes no further step,
 * so nothing more is signed, sent or acknowledged.
 */
public final class Validator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Validator.class);

    /** After this the process exits regardless, which the store treats like a crash. */
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    private final Termination termination;
    private final ResourceStack resources;
    private final StatusPublisher publisher;

    private Validator(Termination termination, ResourceStack resources, StatusPublisher publisher) {
        this.termination = termination;
        this.resources = resources;
        this.publisher = publisher;
    }

    /**
     * Starts a validator inside this JVM, and returns once it has replayed its log and opened its ports.
     *
     * @throws IllegalStateException if it cannot start; the cause has been logged
     */
    public static Validator start(ValidatorConfig config, ValidatorExtensions extensions) {
        return start(config, extensions, new Termination(config.validatorIndex()));
    }

    /**
     * Runs a validator as the only job of this process, until SIGTERM, SIGINT or a failure.
     *
     * @return the exit code, which the caller must pass to System.exit
     */
    public static int run(ValidatorConfig config, ValidatorExtensions extensions) {
        Termination termination = new Termination(config.validatorIndex());
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> termination.reportFailure(failure));
        AsyncOutputStream standardError =
                new AsyncOutputStream(System.err, new ThreadPools(termination::reportFailure));
        System.setErr(new PrintStream(standardError, false, System.err.charset()));
        Thread lifecycleThread = Thread.ofPlatform()
                .name("nauset-lifecycle")
                .daemon()
                .start(() -> {
                    try (Validator validator = start(config, extensions, termination)) {
                        HeapPreToucher.startThread();
                        validator.waitForFailure();
                    }
                    LOGGER.info("validatorIndex={} has stopped", config.validatorIndex());
                });
        // Every exit passes through this hook, System.exit after a failure included.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            termination.requestStop();
            Uninterruptibles.joinUninterruptibly(lifecycleThread, SHUTDOWN_TIMEOUT);
            standardError.close();
        }));
        return termination.waitForOutcome().isPresent() ? 1 : 0;
    }

    public ServiceStatus getStatus() {
        return publisher.getStatus();
    }

    /** Blocks until the validator starts to stop. Returns the failure, or nothing if it was closed. */
    public Optional<Throwable> waitForFailure() {
        return termination.waitForOutcome();
    }

    /** Stops every thread and releases the ports and the data directory. Also required after a failure. */
    @Override
    public void close() {
        termination.requestStop();
        resources.closeResources(failure -> {
            if (waitForFailure().isEmpty()) {
                LOGGER.warn("The shutdown is incomplete, so the next start recovers as after a crash", failure);
            }
        });
    }

    private static Validator start(ValidatorConfig config, ValidatorExtensions extensions, Termination termination) {
        LOGGER.info(
                "validatorIndex={} starts with softwareVersion={}, maxHeapBytes={}",
                config.validatorIndex(),
                SoftwareVersion.VERSION,
                Runtime.getRuntime().maxMemory());
        reportMissingData(config);
        ResourceStack resources = new ResourceStack();
        try {
            StatusPublisher publisher =
                    new ValidatorAssembly(config, extensions, termination, resources).startValidator();
            LOGGER.info(
                    "validatorIndex={} of validatorCount={} listens on peerAddress={}, clientAddress={}, metricsAddress={}",
                    config.validatorIndex(),
                    publisher.getStatus().getCommittee().getValidatorCount(),
                    config.network().peerListenAddress(),
                    config.network().clientListenAddress(),
                    config.network().metricsListenAddress());
            return new Validator(termination, resources, publisher);
        } catch (RuntimeException exception) {
            termination.reportFailure(exception);
            resources.closeResources(termination::reportFailure);
            Throwable cause = termination.waitForOutcome().orElse(exception);
            throw new IllegalStateException(
                    "validatorIndex=%s cannot start: %s".formatted(config.validatorIndex(), cause.getMessage()), cause);
        }
    }

    private static void reportMissingData(ValidatorConfig config) {
        Path directory = config.storage().dataDirectory();
        // A new ext4 volume has one entry.
        String[] fileNames = directory.toFile().list((parent, name) -> !name.equals("lost+found"));
        if (fileNames == null ? Files.notExists(directory) : fileNames.length == 0) {
            LOGGER.warn(
                    "data_directory={} is missing or empty, so this validator treats its disk as lost and signs nothing"
                            + " until quorumSize={} other validators answer. A new cluster cannot start that way: if this"
                            + " validator has never been active, stop it and replace the directory with the data/ that"
                            + " `nauset ceremony install` wrote",
                    directory,
                    config.genesis().getQuorumSize());
        }
    }
}
