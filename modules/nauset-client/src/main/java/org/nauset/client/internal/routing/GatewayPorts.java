package org.nauset.client.internal.routing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;

/**
 * Everything that a gateway uses besides its own state. A process implements it with an event loop and sockets, and a
 * simulation with its event queue. Tasks and callbacks run one at a time, and never inside the call that caused them.
 */
public interface GatewayPorts {
    Genesis getGenesis();

    ClientIdentity getIdentity();

    /** That of the newest epoch that the gateway knows. Cheap and thread-safe. */
    ValidatorDirectory getDirectory();

    default Committee getCommittee() {
        return getDirectory().getCommittee();
    }

    /** A monotonic clock. Thread-safe. */
    long getMillis();

    /** Thread-safe. */
    void scheduleTask(long delayMillis, Runnable task);

    /** Runs handler, on any thread, once scheduled tasks can no longer run. The result removes it. Thread-safe. */
    default Runnable addShutdownHandler(Runnable handler) {
        return () -> {};
    }

    RandomGenerator getRandom();

    /** Validators see the result, so outside a simulation it must reveal nothing about {@link #getRandom}. */
    default Bytes drawRequestDigest() {
        return drawRequestDigest(getRandom());
    }

    static Bytes drawRequestDigest(RandomGenerator random) {
        byte[] requestDigest = new byte[Attributes.PLAIN_REQUEST_DIGEST_BYTES];
        random.nextBytes(requestDigest);
        return Bytes.wrap(requestDigest);
    }

    GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener);

    /** Results complete in the order of the calls, either at once or in a task. */
    CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> unsignedEnvelopes);
}
