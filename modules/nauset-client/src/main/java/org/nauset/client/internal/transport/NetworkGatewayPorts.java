package org.nauset.client.internal.transport;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FutureListener;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.internal.epoch.EpochFollower;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Genesis;

/** Runs a gateway on one event loop of a context, with gRPC connections. The lab extends it to abuse credit. */
public class NetworkGatewayPorts implements GatewayPorts {
    /** 9,000 gateways then fetch a proof of 150 validators at 2.3 MB/s from each of 64. */
    private static final Duration MAX_EPOCH_FETCH_DELAY = Duration.ofSeconds(4);

    private final ClientContext context;
    private final EpochFollower epochs;
    private final Credentials credentials;
    private final Digest gatewayId;
    private final EventLoop eventLoop;
    private final EnvelopeSigner signer;
    private final SecureRandom secureRandom = new SecureRandom();
    /** Validators must not be able to predict a gateway's links. */
    private final RandomGenerator random = new SplittableRandom(secureRandom.nextLong());

    public NetworkGatewayPorts(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        epochs = context.createEpochFollower(MAX_EPOCH_FETCH_DELAY);
        gatewayId = credentials.getClientId();
        eventLoop = context.selectEventLoop();
        signer = new EnvelopeSigner(context, credentials.getKey(), eventLoop);
    }

    @Override
    public Genesis getGenesis() {
        return context.getGenesis();
    }

    @Override
    public ClientIdentity getIdentity() {
        return credentials.getCaller().toIdentity();
    }

    @Override
    public ValidatorDirectory getDirectory() {
        return epochs.getDirectory();
    }

    @Override
    public long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Tasks are never cancelled, and handle their own failures.
    public void scheduleTask(long delayMillis, Runnable task) {
        if (delayMillis > 0) {
            eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
        } else {
            eventLoop.execute(task);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Both calls return the termination future itself.
    public Runnable addShutdownHandler(Runnable handler) {
        FutureListener<Object> listener = termination -> handler.run();
        eventLoop.terminationFuture().addListener(listener);
        return () -> eventLoop.terminationFuture().removeListener(listener);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Bytes drawRequestDigest() {
        return GatewayPorts.drawRequestDigest(secureRandom);
    }

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        ValidatorConnection connection = epochs.openConnection(credentials, validatorIndex, eventLoop);
        return new GrpcGatewayConnection(
                context, connection, eventLoop, gatewayId, listener, () -> epochs.fetchLaterEpochs(connection));
    }

    @Override
    public CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> unsignedEnvelopes) {
        return signer.signEnvelopes(unsignedEnvelopes);
    }
}
