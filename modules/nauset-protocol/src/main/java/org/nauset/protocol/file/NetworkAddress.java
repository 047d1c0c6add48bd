package org.nauset.protocol.file;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** An unresolved host name or IP address with a TCP port. */
public record NetworkAddress(String host, int port) {
    public static final int MAX_PORT = 65_535;

    public NetworkAddress {
        if (!host.matches("[\\w.:%-]{1,253}")) {
            throw new IllegalArgumentException("host=\"" + host + "\"; expected a host name or an IP address");
        }
        if (port < 0 || port > MAX_PORT) {
            throw new IllegalArgumentException("port=%s; expected 0 to %s".formatted(port, MAX_PORT));
        }
    }

    /**
     * Parses {@code host:port} or {@code [IPv6 address]:port}.
     *
     * @throws IllegalArgumentException if {@code text} has another form
     */
    public static NetworkAddress parse(String text) {
        try {
            HostAndPort address = HostAndPort.fromString(text);
            return new NetworkAddress(address.getHost(), address.getPort());
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new IllegalArgumentException("address=\"" + text + "\"; expected host:port", e);
        }
    }

    /** Whether the host is a form of 0.0.0.0 or ::, which only a listener can use. */
    public boolean isWildcard() {
        return host.matches("[0.:]+");
    }

    /** Looks up the host, which may block. */
    public InetSocketAddress resolveAddress() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
