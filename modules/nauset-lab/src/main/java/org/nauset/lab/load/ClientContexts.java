package org.nauset.lab.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.client.ClientContext;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;

/**
 * The client contexts of one shard. A context holds threads, TLS configuration and verified checkpoints, but no
 * knowledge about validators, so the gateways that share one behave as separate processes.
 */
final class ClientContexts implements AutoCloseable {
    private final Genesis genesis;
    private final Map<Integer, NetworkAddress> addresses = new HashMap<>();
    private final ClientContext gatewayContext;

    ClientContexts(Genesis genesis, List<NetworkAddress> addresses, int threadCount) {
        this.genesis = genesis;
        addresses.forEach(address -> this.addresses.put(this.addresses.size(), address));
        gatewayContext = ClientContext.open(genesis, this.addresses, List.of(), threadCount);
    }

    ClientContext getGatewayContext() {
        return gatewayContext;
    }

    /** The result shares nothing with the gateways, not even verified checkpoints. The caller closes it. */
    ClientContext openReaderContext(List<Integer> preferredValidators) {
        return ClientContext.open(genesis, addresses, preferredValidators, 1);
    }

    @Override
    public void close() {
        gatewayContext.close();
    }
}
