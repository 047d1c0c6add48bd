package org.nauset.lab.load;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.nauset.client.ClientContext;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;

/**
 * The client contexts of one shard. Each stands for one process with gateways_per_context gateways, and lasts while any
 * of them runs, so a restarted process knows nothing about the validators. Thread-safe.
 */
final class ClientContexts implements AutoCloseable {
    private record OpenContext(ClientContext context, Set<Integer> gatewayIndexes) {}

    private final Genesis genesis;
    private final Map<Integer, NetworkAddress> addresses = new HashMap<>();
    private final ClientContext rootContext;
    private final Map<Integer, Integer> contextIndexesByGateway = new HashMap<>();
    private final Map<Integer, OpenContext> openContexts = new HashMap<>();

    ClientContexts(
            Genesis genesis,
            List<NetworkAddress> addresses,
            int threadCount,
            List<Integer> gatewayIndexes,
            int gatewaysPerContext) {
        this.genesis = genesis;
        addresses.forEach(address -> this.addresses.put(this.addresses.size(), address));
        rootContext = ClientContext.open(genesis, this.addresses, List.of(), threadCount);
        for (int rank = 0; rank < gatewayIndexes.size(); rank++) {
            contextIndexesByGateway.put(gatewayIndexes.get(rank), rank / gatewaysPerContext);
        }
    }

    /** Returns the context that owns the threads. No gateway uses it. */
    ClientContext getRootContext() {
        return rootContext;
    }

    synchronized ClientContext acquireContext(int gatewayIndex) {
        OpenContext open = openContexts.computeIfAbsent(
                contextIndexesByGateway.get(gatewayIndex),
                _ -> new OpenContext(rootContext.createIndependentContext(), new HashSet<>()));
        open.gatewayIndexes().add(gatewayIndex);
        return open.context();
    }

    synchronized void releaseContext(int gatewayIndex) {
        Integer contextIndex = contextIndexesByGateway.get(gatewayIndex);
        OpenContext open = Objects.requireNonNull(openContexts.get(contextIndex));
        open.gatewayIndexes().remove(gatewayIndex);
        if (open.gatewayIndexes().isEmpty()) {
            openContexts.remove(contextIndex);
        }
    }

    /** The result shares nothing with the gateways, not even verified checkpoints. The caller closes it. */
    ClientContext openReaderContext(List<Integer> preferredValidators) {
        return ClientContext.open(genesis, addresses, preferredValidators, 1);
    }

    @Override
    public void close() {
        rootContext.close();
    }
}
