package org.nauset.gateway.internal.session;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.SessionId;

/**
 * G1: the attempts of one holder of the journal to open a session. Each replaces the newest ID that the gateway is known to have
 * had, and has a new nonce. Only the newest attempt can start a session.
 */
final class SessionOpener {
    /** If an attempt is final and no receipt arrives for this long, its receipt may be pruned. */
    static final long RECEIPT_TIMEOUT_MILLIS = 15_000;

    record Attempt(SessionId currentId, SessionId newId) {}

    private final InstanceContext context;
    /** The new IDs of the attempts since the last session start. */
    private final Set<SessionId> attemptedIds = new HashSet<>();

    private SessionId newestId = SessionId.NONE;
    /** Until validators report an ID, newestId is only that of a replayed receipt. */
    private boolean hasReport;

    private @Nullable Attempt attempt;
    private @Nullable SessionId lastStartedId;
    private long lastProgressMillis;

    SessionOpener(InstanceContext context) {
        this.context = context;
    }

    /** @param sessionId the gateway has or had it */
    void recordSessionId(SessionId sessionId, boolean isReported) {
        hasReport |= isReported;
        if (sessionId.number() > newestId.number()) {
            newestId = sessionId;
            recordProgress();
        }
    }

    void recordProgress() {
        lastProgressMillis = context.clock().getMonotonicMillis();
    }

    /** Whether another process has opened sessionId after a session of this holder. */
    boolean isForeignSuccessor(SessionId sessionId) {
        return lastStartedId != null
                && sessionId.number() > lastStartedId.number()
                && !attemptedIds.contains(sessionId);
    }

    /** Returns whether sessionId is that of the newest attempt, which then ends. */
    boolean tryStartSession(SessionId sessionId) {
        if (attempt == null || !attempt.newId().equals(sessionId)) {
            return false;
        }
        lastStartedId = sessionId;
        attempt = null;
        attemptedIds.clear();
        return true;
    }

    /** No session starts with the current attempt, even if it becomes final. */
    void abandonAttempt() {
        attempt = null;
    }

    boolean isAttemptFinal() {
        return attempt != null && attempt.newId().equals(newestId);
    }

    /** Returns a new attempt if one is due. It may be signed after the next commit, which shows that the journal is still held. */
    @Nullable
    Attempt prepareAttempt() {
        if (!hasReport || isAttemptRunning()) {
            return null;
        }
        long nonce = context.nonceSource().getAsLong();
        boolean isChecked = context.cluster().getCommittee().getRules().hasCheckedSessions();
        attempt =
                new Attempt(newestId, newestId.createSuccessor(isChecked ? CheckedSession.createNonce(nonce) : nonce));
        attemptedIds.add(attempt.newId());
        return attempt;
    }

    private boolean isAttemptRunning() {
        return isAttemptFinal()
                ? context.clock().getMonotonicMillis() - lastProgressMillis < RECEIPT_TIMEOUT_MILLIS
                : attempt != null && attempt.currentId().equals(newestId);
    }
}
