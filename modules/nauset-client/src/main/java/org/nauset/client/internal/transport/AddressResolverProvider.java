package org.nauset.client.internal.transport;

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
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.NetworkAddress;

/**
 * Resolves one validator's address for its channel, whose calls fail as UNAVAILABLE if that is impossible. gRPC's own resolver throws
 * for a host that is invalid in a URI, such as one with an underscore.
 */
final class AddressResolverProvider extends NameResolverProvider {
    static final String TARGET = "nauset:///validator";

    private final String address;

    /** @param address any text that a member has announced */
    AddressResolverProvider(String address) {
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

    /** Returns null for a direct connection. gRPC's own detector ignores the proxy for a host with an underscore. Blocks. */
    static @Nullable HttpConnectProxiedSocketAddress findProxiedAddress(
            NetworkAddress target, @Nullable ProxySelector selector) throws IOException {
        URI targetUri = URI.create("https://" + target);
        Proxy proxy =
                selector == null ? Proxy.NO_PROXY : selector.select(targetUri).get(0);
        if (proxy.type() != Proxy.Type.HTTP || !(proxy.address() instanceof InetSocketAddress configured)) {
            return null;
        }
        InetAddress proxyHost = InetAddress.getByName(configured.getHostString());
        HttpConnectProxiedSocketAddress.Builder builder = HttpConnectProxiedSocketAddress.newBuilder()
                .setTargetAddress(InetSocketAddress.createUnresolved(target.host(), target.port()))
                .setProxyAddress(new InetSocketAddress(proxyHost, configured.getPort()));
        PasswordAuthentication login = Authenticator.requestPasswordAuthentication(
                configured.getHostString(),
                proxyHost,
                configured.getPort(),
                "https",
                "",
                null,
                targetUri.toURL(),
                Authenticator.RequestorType.PROXY);
        if (login != null) {
            builder.setUsername(login.getUserName()).setPassword(new String(login.getPassword()));
        }
        return builder.build();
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
                NetworkAddress parsed = NetworkAddress.parse(address);
                SocketAddress proxied = findProxiedAddress(parsed, ProxySelector.getDefault());
                return StatusOr.fromValue(
                        proxied != null
                                ? List.of(new EquivalentAddressGroup(proxied))
                                : Stream.of(InetAddress.getAllByName(parsed.host()))
                                        .map(host ->
                                                new EquivalentAddressGroup(new InetSocketAddress(host, parsed.port())))
                                        .toList());
            } catch (IOException | IllegalArgumentException exception) {
                return StatusOr.fromStatus(Status.UNAVAILABLE.withDescription(
                        "cannot resolve address=" + address + ": " + exception.getMessage()));
            }
        }
    }
}
