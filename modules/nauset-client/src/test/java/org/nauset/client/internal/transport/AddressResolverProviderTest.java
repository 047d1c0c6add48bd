package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.HttpConnectProxiedSocketAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.SetSystemProperty;
import org.nauset.protocol.file.NetworkAddress;

/** Opens no connection. */
@SetSystemProperty(key = "https.proxyHost", value = "127.0.0.1")
@SetSystemProperty(key = "https.proxyPort", value = "3128")
@SetSystemProperty(key = "http.nonProxyHosts", value = "localhost|198.51.100.*")
class AddressResolverProviderTest {
    @ParameterizedTest
    @ValueSource(strings = {"bank.example", "bank_0.example", "192.0.2.1", "2001:db8::1"})
    void usesTheProxyForEveryKindOfHost(String host) throws IOException {
        HttpConnectProxiedSocketAddress address = (HttpConnectProxiedSocketAddress) resolveRoute(host, null);

        assertThat(address.getProxyAddress()).hasToString("/127.0.0.1:3128");
        assertThat(address.getTargetAddress()).isEqualTo(InetSocketAddress.createUnresolved(host, 7001));
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost", "198.51.100.7", "127.0.0.1"})
    void connectsDirectlyToAnExcludedHost(String host) throws IOException {
        assertThat(resolveRoute(host, null)).isEqualTo(new InetSocketAddress(host, 7001));
    }

    @ParameterizedTest
    @ValueSource(strings = {"bank_0.example", "localhost", "198.51.100.7", "127.0.0.1", "::1"})
    void configuredProxyOverridesTheJvmSettingsAndTheirExclusions(String host) throws IOException {
        HttpConnectProxiedSocketAddress address =
                (HttpConnectProxiedSocketAddress) resolveRoute(host, new NetworkAddress("127.0.0.2", 8080));

        assertThat(address.getProxyAddress()).hasToString("/127.0.0.2:8080");
        assertThat(address.getTargetAddress()).isEqualTo(InetSocketAddress.createUnresolved(host, 7001));
    }

    private static SocketAddress resolveRoute(String host, NetworkAddress proxyAddress) throws IOException {
        return AddressResolverProvider.resolveRoutes(new NetworkAddress(host, 7001), proxyAddress)
                .get(0);
    }
}
