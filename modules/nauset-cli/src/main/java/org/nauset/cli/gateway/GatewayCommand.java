package org.nauset.cli.gateway;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.ListenOptions;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.JournalSettings;
import org.nauset.http.gateway.GatewayService;
import org.nauset.http.server.BearerToken;
import org.nauset.http.server.HttpServer;
import org.nauset.http.server.ServiceHandler;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.Genesis;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset gateway}. */
@Command(name = "gateway", description = "Runs a durable gateway for applications that use HTTP.")
public final class GatewayCommand {
    private static final int DEFAULT_PORT = 7080;

    /** The JVM, the journal, and a few connections to each of 150 validators. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 1024;

    /** After SIGTERM or SIGINT. A receipt that the journal lacks may be pruned before the next start. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

    static final class ServeOptions {
        @Mixin
        ConfigOption configOption;

        @Option(
                names = "--state-dir",
                required = true,
                paramLabel = "D",
                description = "Holds the bearer token and the SQLite journal. Keep it on a local disk.")
        Path stateDirectory;

        @Mixin
        ListenOptions listenOptions;

        @Option(
                names = "--journal-url",
                paramLabel = "URL",
                description =
                        "A PostgreSQL journal in place of SQLite: jdbc:postgresql://HOST:PORT/DATABASE?user=NAME. Put"
                                + " the password in ~/.pgpass, or in the file that PGPASSFILE names.")
        @Nullable
        String journalUrl;

        @Option(
                names = "--key-retention-hours",
                paramLabel = "H",
                description = "How long a key is remembered after its outcome. Default: 168.")
        int keyRetentionHours = (int) JournalSettings.DEFAULT_KEY_RETENTION.toHours();

        @Option(
                names = "--log-outcomes",
                description =
                        "Logs each outcome and refusal, with the trace ID of the traceparent header and the stages' durations.")
        boolean logsOutcomes;
    }

    @Command(
            name = "serve",
            description = "Submits each idempotency key exactly once, over HTTP. Runs in the foreground.",
            footer =
                    "%nAny signal may stop it at any time; after SIGTERM or SIGINT it waits up to 3 s for pending"
                            + " outcomes. It exits with code 1 if its key is not enrolled, another program uses that"
                            + " key, or its certificate has expired. With a revoked key it still reports outcomes, but is not ready.")
    void serveRequests(@Mixin ServeOptions options) throws Exception {
        JournalSettings journal = createJournalSettings(options);
        ClientConfig config = ClientConfig.readForBatching(options.configOption.getFile());
        // The port is bound first, so that an instance that cannot serve never takes the journal.
        try (HttpServer server = options.listenOptions.bindServer(DEFAULT_PORT, RESERVED_DESCRIPTOR_COUNT);
                ClientContext context = ClientContext.open(config)) {
            Credentials credentials = config.readCredentials(context.getGenesis(), CallerRole.GATEWAY);
            BearerToken token = BearerToken.readOrCreate(options.stateDirectory);
            CompletableFuture<DurableGateway> opened = new CompletableFuture<>();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> drainGateway(opened), "nauset-drain"));
            // The probes must be answered while the gateway waits for its database or a quorum.
            try (DurableGateway gateway = DurableGateway.open(
                    context, credentials, GatewaySettings.fromConfig(config), journal, Duration.ZERO)) {
                opened.complete(gateway);
                server.startServing(new ServiceHandler(new GatewayService(gateway, options.logsOutcomes), token));
                System.err.println("Listening on " + server.getUrl());
                server.waitForTermination(gateway.waitForTermination(), token);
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
