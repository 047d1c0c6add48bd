package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.file.NetworkAddress;

/** Validator 0, which the clients prefer, has a host that is invalid in a URI. No name server is asked for these. */
final class UnusableAddressTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1);

    UnusableAddressTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(strings = {"bank_0:1:2", "::1%no_interface", "127.1"})
    void treatsTheValidatorAsUnreachable(String host) {
        Map<Integer, NetworkAddress> addresses = new HashMap<>(Map.of(0, new NetworkAddress(host, 1)));
        List.of(1, 2, 3)
                .forEach(index ->
                        addresses.put(index, cluster.getValidator(index).getAddress()));
        Credentials credentials = cluster.getGatewayCredentials(0);

        try (ClientContext context = ClientContext.open(cluster.getContext().getGenesis(), addresses, List.of(), 1);
                Gateway gateway = Gateway.open(
                        context,
                        credentials,
                        GatewaySettings.DEFAULTS,
                        GatewayStart.discover(context, credentials, FakeCluster.TIMEOUT),
                        receipt -> {});
                EntryReader reader = EntryReader.open(context, cluster.getReaderCredentials(), 0);
                ClusterClient client = new ClusterClient(context, credentials)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
            assertThat(reader.readBlock(FakeCluster.TIMEOUT)).isNotNull();
            assertThat(client.findReceipt(0)).isPresent();
            assertThatThrownBy(() -> client.getStatus(0)).hasMessageStartingWith("UNAVAILABLE");
        }
    }
}
