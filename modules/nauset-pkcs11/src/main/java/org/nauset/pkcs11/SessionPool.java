package org.nauset.pkcs11;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.key.KeyUri;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sessions of one token, at most one per concurrent operation. It replaces those that fail. Thread-safe. */
final class SessionPool {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionPool.class);
    private static final Map<KeyUri.Token, SessionPool> POOLS = new ConcurrentHashMap<>();
    /** Shorter than the callers' retry delay, so that it limits only the attempts of concurrent callers. */
    private static final long FAILURE_LIFETIME_NANOS =
            TimeUnit.MILLISECONDS.toNanos(KeyUnavailableException.RETRY_DELAY_MILLIS / 2);

    private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    /** The first operation also connects, and nobody repeats it. */
    private static final Duration FIRST_CALL_TIMEOUT = Duration.ofSeconds(60);

    private record IdleSession(Session session, long restartCount) {}

    private final KeyUri.Token token;
    private final Pkcs11Library library;
    private final SessionOpener opener;
    private final Duration callTimeout;
    private final CallExecutor executor = new CallExecutor();
    private final Deque<IdleSession> idleSessions = new ConcurrentLinkedDeque<>();
    private volatile boolean hasSucceeded;
    private volatile @Nullable Pkcs11Exception lastFailure;
    private long failureNanos;
    private long warningNanos;

    SessionPool(KeyUri.Token token, Duration callTimeout) {
        this.token = token;
        this.callTimeout = callTimeout;
        library = Pkcs11Library.loadLibrary(token.moduleFile());
        opener = new SessionOpener(library, token, System.getenv("STATE_DIRECTORY"));
    }

    static SessionPool getPool(KeyUri.Token token) {
        return POOLS.computeIfAbsent(token, _ -> new SessionPool(token, CALL_TIMEOUT));
    }

    /**
     * Runs operation up to three times: in an idle session, in a new one, and after a restart of the library. A failed call may
     * have had its effect, so operation must be idempotent. It is not repeated after a timeout, because it may still be running.
     */
    <T> T runOperation(Function<Session, T> operation) {
        if (lastFailure == null) {
            try {
                return runWithTimeout(operation);
            } catch (Pkcs11Exception exception) {
                LOGGER.debug("Replacing the sessions of {}: {}", token, exception.getMessage());
            } catch (TimeoutException exception) {
                throw handleTimeout(exception);
            }
        }
        return recoverAndRun(operation);
    }

    private synchronized <T> T recoverAndRun(Function<Session, T> operation) {
        Pkcs11Exception failure = lastFailure;
        if (failure == null || !hasSucceeded || System.nanoTime() - failureNanos >= FAILURE_LIFETIME_NANOS) {
            try {
                T result = runWithRestart(operation);
                if (failure != null && hasSucceeded) {
                    LOGGER.info("The HSM {} is available again", token);
                }
                lastFailure = null;
                return result;
            } catch (Pkcs11Exception exception) {
                recordFailure(exception);
                failure = exception;
            } catch (TimeoutException exception) {
                throw handleTimeout(exception);
            }
        }
        throw createUnavailableError(failure);
    }

    private <T> T runWithRestart(Function<Session, T> operation) throws TimeoutException {
        try {
            return runWithTimeout(operation);
        } catch (Pkcs11Exception exception) {
            if (!executor.runCall(getTimeout(), library::finalizeLibrary)) {
                throw new Pkcs11Exception(
                        exception.getMessage()
                                + ", and a call that has not returned prevents a restart of the library; if this lasts, restart this process");
            }
            return runWithTimeout(operation);
        }
    }

    private <T> T runWithTimeout(Function<Session, T> operation) throws TimeoutException {
        try {
            return executor.runCall(getTimeout(), () -> runInSession(operation));
        } catch (TimeoutException exception) {
            discardIdleSessions();
            throw exception;
        }
    }

    private Duration getTimeout() {
        return hasSucceeded ? callTimeout : FIRST_CALL_TIMEOUT;
    }

    /** They may share the connection that does not answer, so nobody waits until they are closed. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void discardIdleSessions() throws TimeoutException {
        List<IdleSession> sessions = new ArrayList<>();
        for (IdleSession idle; (idle = idleSessions.poll()) != null; ) {
            sessions.add(idle);
        }
        if (!sessions.isEmpty()) {
            executor.startCall(() -> library.runInitialized(restartCount -> {
                sessions.removeIf(idle -> idle.restartCount() != restartCount);
                sessions.forEach(idle -> idle.session().closeSession());
                return sessions;
            }));
        }
    }

    private synchronized KeyUnavailableException handleTimeout(TimeoutException exception) {
        Pkcs11Exception failure = new Pkcs11Exception(String.valueOf(exception.getMessage()));
        recordFailure(failure);
        return createUnavailableError(failure);
    }

    private KeyUnavailableException createUnavailableError(Pkcs11Exception failure) {
        return new KeyUnavailableException("the HSM " + token + " is unavailable: " + failure.getMessage(), failure);
    }

    /** A failure before the first success ends the process's start, whose message names it. */
    private void recordFailure(Pkcs11Exception exception) {
        failureNanos = System.nanoTime();
        if (hasSucceeded && (lastFailure == null || failureNanos - warningNanos >= WARNING_INTERVAL_NANOS)) {
            warningNanos = failureNanos;
            LOGGER.warn(
                    "The HSM {} is unavailable, and nothing is signed until it returns: {}",
                    token,
                    exception.getMessage());
        }
        lastFailure = exception;
    }

    private <T> T runInSession(Function<Session, T> operation) throws InterruptedException {
        return library.runInitialized(restartCount -> {
            Session idle = pollSession(restartCount);
            Session session = idle != null ? idle : opener.openSession();
            try {
                T result = operation.apply(session);
                idleSessions.push(new IdleSession(session, restartCount));
                hasSucceeded = true;
                return result;
            } catch (RuntimeException exception) {
                session.closeSession();
                if (exception instanceof Pkcs11Exception) {
                    // A lost connection takes all sessions with it.
                    for (Session other; (other = pollSession(restartCount)) != null; ) {
                        other.closeSession();
                    }
                }
                throw exception;
            }
        });
    }

    /** A session from before a restart is dropped unclosed, because its handle may belong to a new one. */
    private @Nullable Session pollSession(long restartCount) {
        IdleSession idle;
        do {
            idle = idleSessions.poll();
        } while (idle != null && idle.restartCount() != restartCount);
        return idle == null ? null : idle.session();
    }
}
