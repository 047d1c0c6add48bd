package org.nauset.cli.reader;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.ListenOptions;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.http.reader.ReaderService;
import org.nauset.http.server.BearerToken;
import org.nauset.http.server.HttpServer;
import org.nauset.http.server.ServiceHandler;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.sealing.Keyring;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset reader}. */
@Command(name = "reader", description = "Runs a reader for applications that use HTTP.")
public final class ReaderCommand {
    private static final int DEFAULT_PORT = 7081;

    /** The JVM, the keyring, and a connection from each of 16 streams to each of 150 validators. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 3072;

    @Command(
            name = "serve",
            description = "Serves the verified order and the member's inbox over HTTP. Runs in the foreground.")
    void serveRequests(
            @Mixin ConfigOption configOption,
            @Option(
                            names = "--keyring",
                            paramLabel = "DIR",
                            description = "The member's encryption keys. The inbox needs it.")
                    @Nullable
                    Path keyringDirectory,
            @Option(names = "--state-dir", required = true, paramLabel = "D", description = "Holds the bearer token.")
                    Path stateDirectory,
            @Mixin ListenOptions listenOptions)
            throws Exception {
        ClientConfig config = ClientConfig.read(configOption.getFile());
        Keyring keyring = keyringDirectory == null ? null : Keyring.open(keyringDirectory);
        try (HttpServer server = listenOptions.bindServer(DEFAULT_PORT, RESERVED_DESCRIPTOR_COUNT);
                ClientContext context = ClientContext.open(config);
                ReaderService service = new ReaderService(
                        context, config.readCredentials(context.getGenesis(), CallerRole.READER), keyring)) {
            BearerToken token = BearerToken.readOrCreate(stateDirectory);
            server.startServing(new ServiceHandler(service, token));
            System.err.println("Listening on " + server.getUrl());
            server.waitForTermination(service.waitForTermination(), token);
        }
    }
}
