package org.nauset.cli.gateway;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.JournalSettings;
import org.nauset.http.gateway.BearerToken;
import org.nauset.http.gateway.GatewayHandler;
import org.nauset.http.gateway.GatewayServer;
import org.nauset.http.gateway.ServerCertificate;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.Genesis;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset gateway}. */
@Command(name = "gateway", description = "Runs a durable gateway for applications that use HTTP.")
public final class GatewayCommand {
    /** After SIGTERM or SIGINT. A receipt that the journal lacks may be pruned before the next start. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration CERTIFICATE_RELOAD_INTERVAL = Duration.ofSeconds(1);

    static final class ServeOptions {
        @Mixin
        ConfigOption configOption;

        @Option(
                names = "--state-dir",
                required = true,
                paramLabel = "D",
                description = "Holds the bearer token and the SQLite journal.")
        Path stateDirectory;

        @Option(
                names = "--listen",
                paramLabel = "HOST:PORT",
                defaultValue = "127.0.0.1:7080",
                description = "Default: 127.0.0.1:7080. Any other than a loopback address needs TLS.")
        String listenAddress;

        @Option(
                names = "--journal-url",
                paramLabel = "URL",
                description = "A jdbc:postgresql: URL, in place of the SQLite journal.")
        @Nullable
        String journalUrl;

        @Option(
                names = "--key-retention-hours",
                paramLabel = "H",
                description = "How long a key is remembered after its outcome. Default: 168.")
        int keyRetentionHours = (int) JournalSettings.DEFAULT_KEY_RETENTION.toHours();

        @ArgGroup(exclusive = false)
        @Nullable
        TlsFiles tlsFiles;
    }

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
    }

    @Command(
            name = "serve",
            description = "Submits each idempotency key exactly once, over HTTP. Runs in the foreground.")
    void serveRequests(@Mixin ServeOptions options) throws Exception {
        JournalSettings journal = createJournalSettings(options);
        ClientConfig config = ClientConfig.read(options.configOption.getFile());
        ServerCertificate certificate = options.tlsFiles == null
                ? null
                : new ServerCertificate(options.tlsFiles.certificateFile, options.tlsFiles.keyFile, Instant.now());
        // The port is bound first, so that an instance that cannot serve never takes the journal.
        try (GatewayServer server = new GatewayServer(
                        UsageException.parseAddressOption(options.listenAddress),
                        certificate,
                        GatewayServer.MAX_CONNECTION_COUNT);
                ClientContext context = ClientContext.open(config)) {
            Credentials credentials = config.readCredentials(context.getGenesis(), CallerRole.GATEWAY);
            BearerToken token = BearerToken.readOrCreate(options.stateDirectory);
            CompletableFuture<DurableGateway> opened = new CompletableFuture<>();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> drainGateway(opened), "nauset-drain"));
            try (DurableGateway gateway =
                    DurableGateway.open(context, credentials, GatewaySettings.fromConfig(config), journal)) {
                opened.complete(gateway);
                server.startServing(new GatewayHandler(gateway, token));
                System.err.println("Listening on " + server.getUrl());
                waitForTermination(gateway.waitForTermination(), certificate);
            } finally {
                opened.cancel(false);
            }
        }
    }

    @Command(
            name = "export-secret",
            description =
                    "Writes the secret with which the gateway hashes its idempotency keys, for request_secret_file.")
    void exportSecret(
            @Mixin ConfigOption configOption,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "Created with mode 0600.")
                    Path outputFile) {
        ClientConfig config = ClientConfig.read(configOption.getFile());
        Genesis genesis = GenesisFile.read(config.genesisFile());
        Credentials credentials = config.readCredentials(genesis, CallerRole.GATEWAY);
        credentials.checkRole(CallerRole.GATEWAY);
        SecretKeyFile.write(
                outputFile,
                credentials.deriveRequestSecret(genesis.computeSigningContext().clusterId()));
    }

    private static void waitForTermination(CompletableFuture<Void> termination, @Nullable ServerCertificate certificate)
            throws Exception {
        while (certificate != null && !termination.isDone()) {
            certificate.reloadFiles(Instant.now());
            Thread.sleep(CERTIFICATE_RELOAD_INTERVAL);
        }
        termination.get();
    }

    private static JournalSettings createJournalSettings(ServeOptions options) {
        try {
            return (options.journalUrl == null
                            ? JournalSettings.createForSqlite(options.stateDirectory.resolve("journal.sqlite"))
                            : JournalSettings.createForPostgres(options.journalUrl))
                    .withKeyRetention(Duration.ofHours(options.keyRetentionHours));
        } catch (IllegalArgumentException exception) {
            throw new UsageException(String.valueOf(exception.getMessage()));
        }
    }

    /** A signal during the start waits for its end. */
    private static void drainGateway(CompletableFuture<DurableGateway> opened) {
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        opened.copy()
                .orTimeout(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((gateway, failure) -> Optional.ofNullable(gateway))
                .join()
                .ifPresent(gateway -> gateway.drain(Duration.ofNanos(deadlineNanos - System.nanoTime())));
    }
}
