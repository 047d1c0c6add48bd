package org.nauset.simulator.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SimulationContext;

/** The ports of one production gateway, and the receipts that the certified chain holds for it. */
public final class SimulatedPorts implements GatewayPorts {
    final SimulationContext context;
    final Digest clientId;
    /** By ordinal. The application removes those that it has long acknowledged. */
    final NavigableMap<Long, Receipt> receipts = new TreeMap<>();

    final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    /** The delay of a new connection, by validator index. */
    IntToLongFunction oneWayMicros;

    private final ClusterKeys keys;
    private final ChangeChecker changes;
    private final List<ClientApi> validators;
    private final ClientIdentity identity;
    private final UnaryOperator<Envelope> signer;
    private Consumer<Envelope> signingListener = _ -> {};
    /** These accept the gateway's connections and ignore its envelopes and receipt streams, for the whole run. */
    private final List<Integer> hostileValidators = new ArrayList<>();

    private ValidatorDirectory directory;
    private final long clockOffsetMillis;

    public SimulatedPorts(
            SimulationContext context,
            ClusterKeys keys,
            ChangeChecker changes,
            List<ClientApi> validators,
            ClientIdentity identity,
            UnaryOperator<Envelope> signer,
            double hostileLinkProbability) {
        this.context = context;
        this.keys = keys;
        this.changes = changes;
        this.validators = validators;
        this.identity = identity;
        this.signer = signer;
        oneWayMicros = _ -> context.random().drawLogUniform(100, 50_000);
        clientId = identity.computeId();
        clockOffsetMillis = context.random().nextLong(-1_000_000_000, 1_000_000_000);
        if (context.random().drawBoolean(hostileLinkProbability)) {
            List<Integer> indexes =
                    IntStream.range(0, validators.size()).boxed().toList();
            context.random().drawSample(indexes, indexes.size()).stream()
                    .sorted(Comparator.comparing(index -> validators.get(index).isHonest()))
                    .limit(keys.getGenesis().getFaultBound())
                    .forEach(hostileValidators::add);
            context.coverage().incrementCount("gateways_with_hostile_first_links");
        }
        directory = new ValidatorDirectory(keys.getGenesis().createCommittee(), hostileValidators);
    }

    public void addReceipt(Receipt receipt) {
        receipts.put(receipt.leaf().ordinal(), receipt);
        connections.forEach(SimulatedConnection::wakeValidator);
    }

    @Override
    public Genesis getGenesis() {
        return keys.getGenesis();
    }

    @Override
    public ClientIdentity getIdentity() {
        return identity;
    }

    @Override
    public ValidatorDirectory getDirectory() {
        if (directory.getCommittee().epoch() < changes.getCommittee().epoch()) {
            directory = new ValidatorDirectory(changes.getCommittee(), hostileValidators);
        }
        return directory;
    }

    @Override
    public long getMillis() {
        return clockOffsetMillis + context.getNowMicros() / EventScheduler.MICROS_PER_MILLI;
    }

    @Override
    public void scheduleTask(long delayMillis, Runnable task) {
        context.scheduler().scheduleAfter(delayMillis * EventScheduler.MICROS_PER_MILLI, task);
    }

    @Override
    public RandomGenerator getRandom() {
        return context.random();
    }

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        SimulatedConnection connection = new SimulatedConnection(
                this,
                validatorIndex,
                validators.get(validatorIndex),
                hostileValidators.contains(validatorIndex),
                listener);
        connections.add(connection);
        return connection;
    }

    void setSigningListener(Consumer<Envelope> listener) {
        signingListener = listener;
    }

    @Override
    public CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> unsignedEnvelopes) {
        unsignedEnvelopes.forEach(signingListener);
        return CompletableFuture.completedFuture(
                unsignedEnvelopes.stream().map(signer).toList());
    }
}
