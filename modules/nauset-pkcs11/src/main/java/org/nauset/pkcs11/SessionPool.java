package org.nauset.pkcs11;

import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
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

    /** PKCS#11 cannot cancel a call. */
    private static final long SILENCE_SECONDS = 5;

    private record IdleSession(Session session, long restartCount) {}

    private final KeyUri.Token token;
    private final Pkcs11Library library;
    private final SessionOpener opener;
    private final Deque<IdleSession> idleSessions = new ConcurrentLinkedDeque<>();
    private volatile boolean hasSucceeded;
    private volatile @Nullable Pkcs11Exception lastFailure;
    private long failureNanos;
    private long warningNanos;

    private SessionPool(KeyUri.Token token) {
        this.token = token;
        library = Pkcs11Library.loadLibrary(token.moduleFile());
        opener = new SessionOpener(library, token);
    }

    static SessionPool getPool(KeyUri.Token token) {
        return POOLS.computeIfAbsent(token, SessionPool::new);
    }

    /**
     * Runs operation up to three times: in an idle session, in a new one, and after a restart of the library. A failed call may
     * have had its effect, so operation must be idempotent.
     */
    <T> T runOperation(Function<Session, T> operation) {
        Future<?> warning = ForkJoinPool.commonPool()
                .schedule(
                        () -> LOGGER.warn(
                                "The HSM {} has not answered within timeoutSeconds={}; the call waits for its library's timeout",
                                token,
                                SILENCE_SECONDS),
                        SILENCE_SECONDS,
                        TimeUnit.SECONDS);
        try {
            return runOrRecover(operation);
        } finally {
            warning.cancel(false);
        }
    }

    private <T> T runOrRecover(Function<Session, T> operation) {
        if (lastFailure == null) {
            try {
                return runInSession(operation);
            } catch (Pkcs11Exception exception) {
                LOGGER.debug("Replacing the sessions of {}: {}", token, exception.getMessage());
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
            }
        }
        throw new KeyUnavailableException("the HSM " + token + " is unavailable: " + failure.getMessage(), failure);
    }

    private <T> T runWithRestart(Function<Session, T> operation) {
        try {
            return runInSession(operation);
        } catch (Pkcs11Exception exception) {
            library.finalizeLibrary();
            return runInSession(operation);
        }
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

    private <T> T runInSession(Function<Session, T> operation) {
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
