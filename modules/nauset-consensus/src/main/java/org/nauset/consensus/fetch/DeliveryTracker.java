package org.nauset.consensus.fetch;

import java.util.Arrays;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.Ping;
import org.nauset.consensus.message.Pong;

/**
 * Distinguishes a lost message from one that is queued or in flight. A timeout cannot: on a slow link it expires for every
 * message, and the repetitions slow the link further (journal/slow-links.md).
 */
public final class DeliveryTracker {
    private static final long PING_INTERVAL_MILLIS = 200;

    private final CoreContext context;
    private final long[] settledMillis;
    private final long[] nextPingMillis;

    public DeliveryTracker(CoreContext context) {
        this.context = context;
        settledMillis = new long[context.getValidatorCount()];
        Arrays.fill(settledMillis, Long.MIN_VALUE);
        nextPingMillis = settledMillis.clone();
    }

    /** Each live message that was sent to peer before the returned time has been handled there, or is lost. */
    public long getSettledMillis(int peer) {
        return settledMillis[peer];
    }

    /** Advances {@link #getSettledMillis} to now, one round trip later. Call it until that has happened. */
    public void pingPeer(int peer) {
        long nowMillis = context.getNowMillis();
        if (nowMillis >= nextPingMillis[peer]) {
            nextPingMillis[peer] = nowMillis + PING_INTERVAL_MILLIS;
            context.ports().network().send(peer, new Ping(nowMillis));
        }
    }

    public void handlePong(int peer, Pong pong) {
        settledMillis[peer] = Math.clamp(pong.sentMillis(), settledMillis[peer], context.getNowMillis());
    }

    public void handlePeerConnected(int peer) {
        settledMillis[peer] = context.getNowMillis();
    }
}
