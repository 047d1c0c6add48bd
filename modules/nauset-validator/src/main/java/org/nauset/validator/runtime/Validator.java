package org.nauset.validator.runtime;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.validator.config.ValidatorConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running validator. The first failure on any of its threads stops it: the consensus thread takes no further step,
 * so nothing more is signed, sent or acknowledged.
 */
public final class Validator extends Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Validator.class);

    private Validator(
            ValidatorConfig config,
            ValidatorExtensions extensions,
            @Nullable SigningKey observerKey,
            Termination termination) {
        super(termination, resources -> {
            reportMissingData(config);
            return new ValidatorAssembly(config, extensions, termination, resources).startValidator(observerKey);
        });
        LOGGER.info(
                "validatorIndex={} of validatorCount={} listens on peerAddress={}, clientAddress={}, metricsAddress={}",
                config.validatorIndex(),
                getStatus().getCommittee().getValidatorCount(),
                config.network().peerListenAddress(),
                config.network().clientListenAddress(),
                config.network().metricsListenAddress());
    }

    /**
     * Starts a validator inside this JVM, and returns once it has replayed its log and opened its ports.
     *
     * @throws IllegalStateException if it cannot start; the cause has been logged
     */
    public static Validator start(ValidatorConfig config, ValidatorExtensions extensions) {
        return new Validator(config, extensions, null, new Termination(getName(config)));
    }

    /** Like {@link #start}. The validator also serves the readers of the observer that it was, under that observer's key. */
    public static Validator startPromoted(ValidatorConfig config, SigningKey observerKey) {
        return new Validator(config, ValidatorExtensions.NONE, observerKey, new Termination(getName(config)));
    }

    /**
     * Runs a validator as the only job of this process, until SIGTERM, SIGINT or a failure.
     *
     * @return the exit code, which the caller must pass to System.exit
     */
    public static int run(ValidatorConfig config, ValidatorExtensions extensions) {
        return NodeProcess.runUntilStopped(getName(config), termination -> {
            try (Validator validator = new Validator(config, extensions, null, termination)) {
                HeapPreToucher.startThread();
                validator.waitForFailure();
            }
        });
    }

    private static String getName(ValidatorConfig config) {
        return "validatorIndex=" + config.validatorIndex();
    }

    private static void reportMissingData(ValidatorConfig config) {
        Path directory = config.storage().dataDirectory();
        // A new ext4 volume has one entry.
        String[] fileNames = directory.toFile().list((parent, name) -> !name.equals("lost+found"));
        if (fileNames == null ? Files.notExists(directory) : fileNames.length == 0) {
            LOGGER.warn(
                    "data_directory={} is missing or empty, so this validator treats its disk as lost and signs nothing"
                            + " until a quorum of the current committee answers, not counting itself. A new cluster cannot start that way: if this"
                            + " validator has never been active, stop it and replace the directory with the data/ that"
                            + " `nauset ceremony install` wrote",
                    directory);
        }
    }
}
