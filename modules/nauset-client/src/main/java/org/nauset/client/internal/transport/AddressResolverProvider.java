package org.nauset.client.internal.transport;

import com.google.common.net.HostAndPort;
import io.grpc.EquivalentAddressGroup;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.io.IOException;
import java.net.Authenticator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.NetworkAddress;

/**
 * Resolves one validator's address for its channel, whose calls fail as UNAVAILABLE if that is impossible. gRPC's own resolver throws
 * for a host that is invalid in a URI, such as one with an underscore.
 */
final class AddressResolverProvider extends NameResolverProvider {
    static final String TARGET = "nauset:///validator";

    private final String address;
    private final @Nullable NetworkAddress proxyAddress;

    /**
     * @param address any text that a member has announced
     * @param proxyAddress if null, the JVM's proxy settings apply
     */
    AddressResolverProvider(String address, @Nullable NetworkAddress proxyAddress) {
        this.proxyAddress = proxyAddress;
        this.address = address;
    }

    @Override
    public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
        return new AddressResolver(arguments);
    }

    @Override
    public String getDefaultScheme() {
        return URI.create(TARGET).getScheme();
    }

    @Override
    protected boolean isAvailable() {
        return true;
    }

    @Override
    protected int priority() {
        return 0;
    }

    /** Returns the addresses to try, in order. Behind a proxy, only the proxy looks up the host of target. Blocks. */
    static List<SocketAddress> resolveRoutes(NetworkAddress target, @Nullable NetworkAddress configuredProxy)
            throws IOException {
        NetworkAddress proxy = configuredProxy != null ? configuredProxy : findJvmProxy(target);
        NetworkAddress firstHop = proxy != null ? proxy : target;
        List<SocketAddress> routes = new ArrayList<>();
        for (InetAddress host : InetAddress.getAllByName(firstHop.host())) {
            InetSocketAddress resolved = new InetSocketAddress(host, firstHop.port());
            routes.add(proxy != null ? createTunnelAddress(target, resolved) : resolved);
        }
        return routes;
    }

    /** gRPC's own detector ignores the proxy for a host with an underscore. */
    private static @Nullable NetworkAddress findJvmProxy(NetworkAddress target) {
        ProxySelector selector = ProxySelector.getDefault();
        Proxy proxy = selector == null
                ? Proxy.NO_PROXY
                : selector.select(toUri(target)).get(0);
        return proxy.type() == Proxy.Type.HTTP && proxy.address() instanceof InetSocketAddress configured
                ? NetworkAddress.parse(HostAndPort.fromParts(configured.getHostString(), configured.getPort())
                        .toString())
                : null;
    }

    private static SocketAddress createTunnelAddress(NetworkAddress target, InetSocketAddress proxy)
            throws IOException {
        HttpConnectProxiedSocketAddress.Builder builder = HttpConnectProxiedSocketAddress.newBuilder()
                .setTargetAddress(InetSocketAddress.createUnresolved(target.host(), target.port()))
                .setProxyAddress(proxy);
        PasswordAuthentication login = Authenticator.requestPasswordAuthentication(
                proxy.getHostString(),
                proxy.getAddress(),
                proxy.getPort(),
                "https",
                "",
                null,
                toUri(target).toURL(),
                Authenticator.RequestorType.PROXY);
        if (login != null) {
            builder.setUsername(login.getUserName()).setPassword(new String(login.getPassword()));
        }
        return builder.build();
    }

    private static URI toUri(NetworkAddress target) {
        return URI.create("https://" + target);
    }

    private final class AddressResolver extends NameResolver {
        private final Args arguments;
        private @Nullable Listener2 listener;

        AddressResolver(Args arguments) {
            this.arguments = arguments;
        }

        /** The channel overrides it. */
        @Override
        public String getServiceAuthority() {
            return "validator";
        }

        @Override
        public void start(Listener2 resultListener) {
            listener = resultListener;
            refresh();
        }

        @Override
        public void refresh() {
            Listener2 resultListener = Objects.requireNonNull(listener);
            Objects.requireNonNull(arguments.getOffloadExecutor()).execute(() -> {
                ResolutionResult result = ResolutionResult.newBuilder()
                        .setAddressesOrError(resolveAddresses())
                        .build();
                arguments.getSynchronizationContext().execute(() -> resultListener.onResult2(result));
            });
        }

        @Override
        public void shutdown() {}

        /** Blocks. */
        private StatusOr<List<EquivalentAddressGroup>> resolveAddresses() {
            try {
                return StatusOr.fromValue(resolveRoutes(NetworkAddress.parse(address), proxyAddress).stream()
                        .map(EquivalentAddressGroup::new)
                        .toList());
            } catch (IOException | IllegalArgumentException exception) {
                String setting = proxyAddress != null && exception instanceof UnknownHostException
                        ? "proxy_address=" + proxyAddress
                        : "address=" + address;
                return StatusOr.fromStatus(Status.UNAVAILABLE.withDescription(
                        "cannot resolve " + setting + ": " + exception.getMessage()));
            }
        }
    }
}
