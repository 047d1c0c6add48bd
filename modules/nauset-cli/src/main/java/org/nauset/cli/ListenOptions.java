package org.nauset.cli;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.http.server.HttpServer;
import org.nauset.http.server.ServerCertificate;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The address and certificate of an HTTP service, as a picocli mixin. */
public final class ListenOptions {
    static final class TlsFiles {
        @Option(
                names = "--tls-certificate",
                required = true,
                paramLabel = "FILE",
                description = "The PEM certificate chain.")
        Path certificateFile;

        @Option(
                names = "--tls-key",
                required = true,
                paramLabel = "FILE",
                description = "Its unencrypted PEM private key.")
        Path keyFile;

        @Option(
                names = "--tls-client-ca",
                paramLabel = "FILE",
                description =
                        "PEM certificates. Beside the token, callers then need a client certificate that one of them"
                                + " has issued. The file may also hold PEM revocation lists.")
        @Nullable
        Path clientAuthorityFile;
    }

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description =
                    "Any other than a loopback address needs TLS. Default: 127.0.0.1, port 7080 for a gateway and 7081 for a reader.")
    @Nullable
    String listenAddress;

    @ArgGroup(exclusive = false)
    @Nullable
    TlsFiles tlsFiles;

    /** @param reservedDescriptorCount what the process needs for its files and its own connections */
    public HttpServer bindServer(int defaultPort, int reservedDescriptorCount) throws IOException {
        return new HttpServer(
                UsageException.parseAddressOption(
                        Objects.requireNonNullElse(listenAddress, "127.0.0.1:" + defaultPort)),
                tlsFiles == null
                        ? null
                        : new ServerCertificate(
                                tlsFiles.certificateFile,
                                tlsFiles.keyFile,
                                tlsFiles.clientAuthorityFile,
                                Instant.now()),
                computeMaxConnectionCount(
                        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                                .getMaxFileDescriptorCount(),
                        reservedDescriptorCount));
    }

    /** Callers must not take the descriptors with which the service reloads its tokens and reaches the cluster. */
    static int computeMaxConnectionCount(long descriptorLimit, int reservedDescriptorCount) {
        int connectionCount = (int) Math.min(
                HttpServer.MAX_CONNECTION_COUNT,
                Math.max(descriptorLimit / 2, descriptorLimit - reservedDescriptorCount));
        if (connectionCount < HttpServer.MAX_CONNECTION_COUNT) {
            LoggerFactory.getLogger(ListenOptions.class)
                    .info(
                            "descriptorLimit={} allows only connectionCount={}; raise the hard limit on open files to {} (ulimit -n, LimitNOFILE)",
                            descriptorLimit,
                            connectionCount,
                            HttpServer.MAX_CONNECTION_COUNT + reservedDescriptorCount);
        }
        return connectionCount;
    }
}
