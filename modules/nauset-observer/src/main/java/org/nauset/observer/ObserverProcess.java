package org.nauset.observer;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.file.ConfigException;
import org.nauset.validator.config.ObserverSettings;
import org.nauset.validator.runtime.HeapPreToucher;
import org.nauset.validator.runtime.Node;
import org.nauset.validator.runtime.NodeFailedException;
import org.nauset.validator.runtime.NodeProcess;
import org.nauset.validator.runtime.Observer;
import org.nauset.validator.runtime.Validator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an observer, or the validator that it has become, as its {@link PromotionState} says. It changes between them inside one
 * JVM, so a promotion needs no service manager, and finds the code compiled.
 */
public final class ObserverProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObserverProcess.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final BooleanSupplier isStopRequested;
    private ObserverConfig config;

    /** What the latest promotion has loaded. */
    private @Nullable Standby standby;

    /** One per minute. */
    private final RateLimiter warningLimiter = RateLimiter.create(1.0 / 60);

    private ObserverProcess(ObserverConfig config, BooleanSupplier isStopRequested) {
        this.config = config;
        this.isStopRequested = isStopRequested;
    }

    /**
     * Runs as the only job of this process, until SIGTERM, SIGINT or a failure.
     *
     * @return the exit code, which the caller must pass to System.exit
     */
    public static int run(ObserverConfig config) {
        return NodeProcess.runUntilStopped(Observer.NAME, termination -> {
            HeapPreToucher.startThread();
            try {
                new ObserverProcess(config, termination::isStopping).runNodes();
            } catch (NodeFailedException exception) {
                termination.reportLoggedFailure(exception);
            }
        });
    }

    /** Starts an observer inside this JVM, whatever its promotion state. The context must stay open until it is closed. */
    public static Observer startObserver(ObserverConfig config, ClientContext context, boolean isDemoted) {
        context.addEpochs(config.readEpochs());
        List<Credentials> readers = config.readCredentials();
        ObserverSettings settings = new ObserverSettings(
                config.genesis(),
                config.reader().memberIndex(),
                readers.getFirst().getKey(),
                config.getProofDirectory(),
                context.getEpochChain().getProofs(),
                config.clientListenAddress(),
                config.metricsListenAddress(),
                config.storage(),
                config.threadCounts(),
                isDemoted);
        return Observer.start(
                settings, (frameVerifier, onInput) -> new ValidatorLinks(context, readers, frameVerifier, onInput));
    }

    private void runNodes() {
        while (!isStopRequested.getAsBoolean()) {
            if (readState() == PromotionState.VALIDATOR) {
                runValidator();
            } else {
                runObserver();
            }
        }
    }

    private void runValidator() {
        Standby loaded = standby != null ? standby : Standby.load(config);
        standby = null;
        try (Validator validator = Validator.startPromoted(
                loaded.validator(),
                config.reader().readCredentials(CallerRole.READER).getKey())) {
            waitUntil(validator, this::isDemotionRequested);
        }
    }

    private void runObserver() {
        standby = null;
        try (ClientContext context = ClientContext.open(config.reader());
                Observer observer = startObserver(config, context, readState() != PromotionState.OBSERVER)) {
            waitUntil(observer, this::handleRequest);
        }
        if (standby != null && readState() == PromotionState.PROMOTING) {
            // The observer may have verified a further epoch since, and its store may be in it.
            standby = Standby.load(config);
            changeState(PromotionState.VALIDATOR);
        }
    }

    /** Also restores a state that was deleted, because the commands and the next start rely on it. */
    private boolean isDemotionRequested() {
        PromotionState state = pollState();
        if (state == PromotionState.OBSERVER || state == PromotionState.PROMOTING) {
            try {
                changeState(PromotionState.VALIDATOR);
            } catch (ConfigException exception) {
                warnOfStateFailure(exception);
            }
        }
        return state == PromotionState.DEMOTING;
    }

    /** Returns true once a promotion has loaded its validator. */
    private boolean handleRequest() {
        PromotionState state = pollState();
        if (state == PromotionState.DEMOTING) {
            changeState(PromotionState.OBSERVER);
        } else if (state == PromotionState.PROMOTING) {
            try {
                ObserverConfig current = config.rereadFile();
                standby = Standby.load(current);
                config = current;
            } catch (ConfigException exception) {
                LOGGER.error("The promotion has failed, and the observer continues: {}", exception.getMessage());
                changeState(PromotionState.OBSERVER);
            }
        }
        return standby != null;
    }

    private void waitUntil(Node node, BooleanSupplier condition) {
        while (!isStopRequested.getAsBoolean() && !condition.getAsBoolean()) {
            node.throwIfFailed();
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Returns null if the file is unreadable, which must not stop a running node. */
    private @Nullable PromotionState pollState() {
        try {
            return readState();
        } catch (ConfigException exception) {
            warnOfStateFailure(exception);
            return null;
        }
    }

    private void warnOfStateFailure(ConfigException exception) {
        if (warningLimiter.tryAcquire()) {
            LOGGER.warn("This process keeps its role, but could not restart: {}", exception.getMessage());
        }
    }

    private PromotionState readState() {
        return PromotionState.read(config.stateDirectory());
    }

    private void changeState(PromotionState state) {
        state.write(config.stateDirectory());
        LOGGER.info("This process has role={} from now on", state);
    }
}
