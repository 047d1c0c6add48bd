package org.nauset.cli.enrolment;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.UsageException;
import org.nauset.admin.enrolment.ClientFiles;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.client.HistoryQueries;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.member.MemberClient;
import org.nauset.client.reader.HistoryClient;
import org.nauset.client.reader.RegisteredClient;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.sealing.KeyPublisher;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.sealing.Keyring;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset member}. */
@Command(
        name = "member",
        description = "Manages a member's gateways, readers and encryption keys on the running cluster.")
public final class MemberCommand {
    private static final String KEYRING_DESCRIPTION =
            "The directory of the member's private encryption keys. It is created if missing.";

    record ClientLine(
            Bytes clientId,
            ClientRole role,
            Bytes publicKey,
            boolean isRevoked,
            long lowestOpenSequence,
            long nextOrdinal) {}

    record KeyLine(int member, Bytes publicKey, boolean retiresPrevious, int directoryVersion) {}

    record CreatedKeyLine(Bytes publicKey, String file) {}

    static final class MemberOptions {
        @Mixin
        ConfigOption configOption;

        @Option(
                names = "--timeout-seconds",
                defaultValue = "60",
                paramLabel = "S",
                description = "The limit of the wait for the cluster. Default: 60.")
        int timeoutSeconds;

        Duration getTimeout() {
            return Duration.ofSeconds(
                    UsageException.checkOptionRange("timeout_seconds", timeoutSeconds, 1, Integer.MAX_VALUE));
        }
    }

    @Command(
            name = "enrol",
            description = "Enrols a gateway or reader, and prints the verified receipt. Safe to repeat.")
    void enrolClient(
            @Mixin MemberOptions options,
            @Parameters(paramLabel = "IDENTITY", description = "The identity.json of `nauset client init`.")
                    Path identityFile) {
        ClientConfig config = ClientConfig.read(options.configOption.getFile());
        try (ClientContext context = ClientContext.open(config)) {
            MemberClient member = new MemberClient(context, config.readCredentials(CallerRole.MEMBER));
            ClientIdentity identity = ClientFiles.readIdentity(
                    identityFile, context.getSigningContext().clusterId());
            member.enrolClient(identity, options.getTimeout())
                    .ifPresentOrElse(
                            MemberCommand::printReceipt,
                            () -> System.err.println(
                                    "There is no receipt: the genesis file lists the client, or the validators that answered have deleted it."));
            printOutcome("Enrolled", identity);
        }
    }

    @Command(
            name = "revoke",
            description = "Revokes a gateway or reader permanently, and prints the verified receipt. Safe to repeat.")
    void revokeClient(
            @Mixin MemberOptions options,
            @Parameters(paramLabel = "CLIENT", description = "The client's identity.json, or its ID in hexadecimal.")
                    String client) {
        ClientConfig config = ClientConfig.read(options.configOption.getFile());
        try (ClientContext context = ClientContext.open(config)) {
            Credentials credentials = config.readCredentials(CallerRole.MEMBER);
            MemberClient member = new MemberClient(context, credentials);
            ClientIdentity identity = client.matches("\\p{XDigit}{64}")
                    ? findClient(context, credentials, Digest.decode(Bytes.parseHex(client)))
                    : ClientFiles.readIdentity(
                            Path.of(client), context.getSigningContext().clusterId());
            try {
                printReceipt(member.revokeClient(identity, options.getTimeout()));
            } catch (ClientException e) {
                if (!e.isPrunedAtQuorum()) {
                    throw e;
                }
                System.err.println("There is no receipt: the validators that answered have deleted it.");
            }
            printOutcome("Revoked", identity);
        }
    }

    @Command(
            name = "clients",
            description = "Lists the member's gateways and readers. A reader's key suffices.",
            footer = "%nEach line has `client_id`, `role`, `public_key`, `is_revoked`, `lowest_open_sequence` and"
                    + " `next_ordinal`, as one validator that is up to date reports them.")
    void listClients(@Mixin ConfigOption configOption) {
        try (StandardOutput output = new StandardOutput()) {
            for (RegisteredClient client :
                    HistoryQueries.runQuery(configOption.getFile(), HistoryClient::listClients)) {
                ClientIdentity identity = client.identity();
                output.writeJsonLine(new ClientLine(
                        identity.computeId().toBytes(),
                        identity.role(),
                        identity.publicKey(),
                        client.isRevoked(),
                        client.lowestOpenSequence(),
                        client.nextOrdinal()));
            }
        }
    }

    @Command(
            name = "create-key",
            description = "Adds an encryption key to a keyring, so that every reader can get it before publish-key.")
    void createKey(
            @Option(names = "--keyring", required = true, paramLabel = "DIR", description = KEYRING_DESCRIPTION)
                    Path keyringDirectory) {
        Keyring keyring = Keyring.openOrCreate(keyringDirectory);
        Bytes publicKey = keyring.createKey();
        try (StandardOutput output = new StandardOutput()) {
            output.writeJsonLine(
                    new CreatedKeyLine(publicKey, keyring.getKeyFile(publicKey).toString()));
        }
    }

    @Command(
            name = "publish-key",
            description = "Publishes the keyring's unpublished encryption key, which it creates if there is none.",
            footer = "%nWithout `--public-key`, each run that finds no unpublished key rotates the key. A member"
                    + " may publish 64 keys per epoch.")
    void publishKey(
            @Mixin MemberOptions options,
            @Option(names = "--keyring", required = true, paramLabel = "DIR", description = KEYRING_DESCRIPTION)
                    Path keyringDirectory,
            @Option(
                            names = "--retire-previous",
                            description =
                                    "After a theft or loss: makes instructions for the previous key undeliverable.")
                    boolean retiresPrevious,
            @Option(
                            names = "--public-key",
                            paramLabel = "HEX",
                            description = "Publishes this key of the keyring, and creates none. Safe to repeat.")
                    @Nullable
                    String publicKeyHex) {
        if (publicKeyHex != null && !publicKeyHex.matches("\\p{XDigit}{64}")) {
            throw new UsageException("--public-key is invalid; expected 64 hexadecimal digits");
        }
        ClientConfig config = ClientConfig.read(options.configOption.getFile());
        try (ClientContext context = ClientContext.open(config);
                StandardOutput output = new StandardOutput()) {
            KeyPublisher publisher = new KeyPublisher(context, config.readCredentials(CallerRole.MEMBER));
            Keyring keyring = Keyring.openOrCreate(keyringDirectory);
            KeyPublisher.PublishedKey key = publicKeyHex == null
                    ? publisher.publishKey(keyring, retiresPrevious, options.getTimeout())
                    : publisher.publishKey(
                            keyring, Bytes.parseHex(publicKeyHex), retiresPrevious, options.getTimeout());
            KeyPublication publication = key.publication();
            output.writeJsonLine(new KeyLine(
                    publication.memberIndex(),
                    publication.publicKey(),
                    publication.retiresPrevious(),
                    key.directoryVersion()));
            System.err.printf(
                    "Published. Back up %s, and give it to each of the member's inbox readers.%n",
                    keyring.getKeyFile(publication.publicKey()));
        }
    }

    private static ClientIdentity findClient(ClientContext context, Credentials credentials, Digest clientId) {
        try (ClusterClient cluster = new ClusterClient(context, credentials)) {
            return cluster.findClient(clientId)
                    .orElseThrow(() -> new CommandException("client_id=" + clientId + " is not enrolled"));
        }
    }

    private static void printReceipt(Receipt receipt) {
        try (StandardOutput output = new StandardOutput()) {
            output.writeLine(ReceiptJson.formatReceipt(receipt));
        }
    }

    private static void printOutcome(String action, ClientIdentity identity) {
        System.err.printf(
                "%s the %s with client_id=%s.%n",
                action, identity.role().name().toLowerCase(Locale.ROOT), identity.computeId());
    }
}
