package org.nauset.client.fake;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.version.ProtocolRules;

/** Sixteen validators in simulated time that answer status calls and order nothing. */
public class StalledClusterPorts implements GatewayPorts {
    private final List<Integer> connectedValidators = new ArrayList<>();
    private final List<Integer> dialedValidators = new ArrayList<>();

    private final Random random = new Random(1);
    private final Genesis genesis;
    private final ListMultimap<Long, Runnable> tasksByMillis = ArrayListMultimap.create();
    private ValidatorDirectory directory;
    private long nowMillis;

    public StalledClusterPorts() {
        this(ProtocolRules.NEWEST_VERSION);
    }

    StalledClusterPorts(int protocolVersion) {
        genesis = DealtCluster.dealLocalCluster(16, 1, random).genesis().withProtocolVersion(protocolVersion);
        directory = new ValidatorDirectory(genesis.createCommittee(), List.of());
    }

    public int getConnectionCount() {
        return connectedValidators.size();
    }

    public List<Integer> listConnectedValidators() {
        return List.copyOf(connectedValidators);
    }

    /** One element per connection that was ever opened. */
    public List<Integer> listDialedValidators() {
        return List.copyOf(dialedValidators);
    }

    public void setCommittee(Committee committee) {
        directory = new ValidatorDirectory(committee, List.of());
    }

    public void runUntil(long endMillis) {
        for (; nowMillis < endMillis; nowMillis++) {
            tasksByMillis.removeAll(nowMillis).forEach(Runnable::run);
        }
    }

    /** Stops the gateway's process. The tasks that become due meanwhile run at endMillis, in their order. */
    public void pauseUntil(long endMillis) {
        List<Runnable> dueTasks = new ArrayList<>();
        for (long dueMillis = nowMillis; dueMillis <= endMillis; dueMillis++) {
            dueTasks.addAll(tasksByMillis.removeAll(dueMillis));
        }
        tasksByMillis.putAll(endMillis, dueTasks);
        nowMillis = endMillis;
    }

    protected @Nullable GatewayStatus createStatus() {
        return GatewayStatus.getDefaultInstance();
    }

    @Override
    public Genesis getGenesis() {
        return genesis;
    }

    @Override
    public ClientIdentity getIdentity() {
        return genesis.initialClients().get(0);
    }

    @Override
    public ValidatorDirectory getDirectory() {
        return directory;
    }

    @Override
    public long getMillis() {
        return nowMillis;
    }

    @Override
    public void scheduleTask(long delayMillis, Runnable task) {
        tasksByMillis.put(nowMillis + Math.max(1, delayMillis), task);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> unsignedEnvelopes) {
        return CompletableFuture.completedFuture(unsignedEnvelopes);
    }

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        connectedValidators.add(validatorIndex);
        dialedValidators.add(validatorIndex);
        return new GatewayConnection() {
            private boolean isClosed;

            @Override
            public void requestStatus() {
                scheduleTask(1, () -> {
                    if (!isClosed) {
                        listener.handleStatus(createStatus());
                    }
                });
            }

            // The stall begins after this proof.
            @Override
            public void requestFreshHeight(Consumer<Long> heightHandler, Consumer<ClientException> errorHandler) {
                scheduleTask(1, () -> {
                    if (!isClosed) {
                        heightHandler.accept(0L);
                    }
                });
            }

            @Override
            public void sendEnvelopes(List<Envelope> envelopes, CreditRequest creditRequest) {}

            @Override
            public void startReceipts(long fromOrdinal) {}

            @Override
            public void stopReceipts() {}

            @Override
            public void requestReceipt(
                    long sequence, Consumer<Receipt> receiptHandler, Consumer<ClientException> errorHandler) {}

            @Override
            public void close() {
                isClosed = true;
                connectedValidators.remove(Integer.valueOf(validatorIndex));
            }
        };
    }
}
