package org.nauset.cli.client;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayClaim;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.RecipientNames;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset submit}. */
@Command(
        name = "submit",
        description = "Submits each line of standard input, in order, and prints one verified receipt per line.",
        footer = {
            "%nA payload is a line without its LF or CRLF. Blank lines and a byte-order mark are skipped,"
                    + " and a NUL byte or any other CR is refused. Only a regular file may end without a line end,"
                    + " because such a line from a pipe may be truncated. Base64 must not be wrapped: `{ base64 -w0"
                    + " FILE; echo; }`.",
            "%nThe command keeps no state. It claims its key at a quorum of validators, so a second"
                    + " `submit` with that key waits until the first has ended or has been unreachable for 10 s. The"
                    + " client libraries take no claim, so do not share the key with an application.",
            "%nAfter a failure nothing further is submitted. For each submitted line without a receipt,"
                    + " the error says whether it is final, never will be, or may still become final. After SIGKILL,"
                    + " every line without a receipt is of the last kind, and has the next sequence number. To decide"
                    + " such lines, end the key with `member revoke`, and then find its `gateway` and their `sequence`"
                    + " in `export`. Submit those without an `instruction` again with a new key."
                    + " An expired or undeliverable line prints its receipt and fails the command. After SIGTERM,"
                    + " SIGINT or SIGHUP, receipts are printed for up to 5 s more."
        })
public final class SubmitCommand implements Callable<Integer> {
    @Mixin
    ConfigOption configOption;

    @Option(
            names = "--timeout-seconds",
            defaultValue = "120",
            paramLabel = "S",
            description =
                    "The limit of the wait for a quorum and for the key at the start, and for each receipt. Default: 120.")
    int timeoutSeconds;

    @Option(names = "--base64", description = "Each line is one payload in Base64, for binary or multi-line payloads.")
    boolean isBase64;

    @Option(
            names = "--expire-after-seconds",
            paramLabel = "S",
            description = "Signs a deadline, S seconds after each line is submitted. Default: none.")
    @Nullable
    Integer lifetimeSeconds;

    @Option(
            names = "--to",
            paramLabel = "MEMBER[,MEMBER]",
            description =
                    "Seals each line for up to 8 members, and delivers it to their inboxes. A member is a name or index:N.")
    List<String> recipientLists = new ArrayList<>();

    @Option(names = "--unsealed", description = "With --to: delivers each line, but lets every member read it.")
    boolean isUnsealed;

    private final AtomicLong highestFinalSequence = new AtomicLong(-1);

    @Override
    public Integer call() throws InterruptedException {
        Duration timeout = Duration.ofSeconds(
                UsageException.checkOptionRange("timeout_seconds", timeoutSeconds, 1, Integer.MAX_VALUE));
        Duration lifetime = lifetimeSeconds == null
                ? null
                : Duration.ofSeconds(
                        UsageException.checkOptionRange("expire_after_seconds", lifetimeSeconds, 1, Integer.MAX_VALUE));
        if (isUnsealed && recipientLists.isEmpty()) {
            throw new UsageException("--unsealed needs --to");
        }
        ClientConfig config = ClientConfig.readForBatching(configOption.getFile());
        try (ClientContext context = ClientContext.open(config)) {
            Credentials credentials = config.readCredentials(context.getGenesis(), CallerRole.GATEWAY);
            GatewaySettings settings = GatewaySettings.fromConfig(config).withOrdered(true);
            // A run can outlast an epoch, so the names are resolved for each line.
            Function<Bytes, Instruction> instructionFactory = payload -> new Instruction(
                    payload,
                    resolveRecipients(context, credentials),
                    !recipientLists.isEmpty() && !isUnsealed,
                    lifetime == null ? null : Instant.now().plus(lifetime));
            if (!recipientLists.isEmpty()) {
                RecipientNames.parseList(String.join(",", recipientLists));
            }
            try (GatewayClaim claim = GatewayClaim.acquire(context, credentials, timeout)) {
                GatewayStart start = GatewayStart.discover(context, credentials, timeout);
                rejectUnknownRecipients(context, credentials);
                // The discovery has fetched the current epoch, whose limit may be above that of the genesis.
                PayloadReader input = new PayloadReader(
                        System.in,
                        Files.isRegularFile(Path.of("/dev/stdin")),
                        context.getCommittee().parameters().maxPayloadBytes(),
                        isBase64);
                try (Gateway gateway = Gateway.open(context, credentials, settings, start, this::recordReceipt)) {
                    LineSubmitter submitter = new LineSubmitter(
                            gateway,
                            claim,
                            start.nextSequence(),
                            highestFinalSequence::get,
                            input,
                            timeout,
                            instructionFactory);
                    return submitter.submitLines() ? ExitCode.OK : ExitCode.SOFTWARE;
                }
            }
        }
    }

    /** Runs before any input is read. An outage is left to the first line, which waits for the whole timeout. */
    private void rejectUnknownRecipients(ClientContext context, Credentials credentials) {
        try {
            resolveRecipients(context, credentials);
        } catch (ClientException e) {
            if (e.getCode() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
        }
    }

    private Set<Integer> resolveRecipients(ClientContext context, Credentials credentials) {
        return recipientLists.isEmpty()
                ? Set.of()
                : ClientException.joinCall(
                        RecipientNames.resolveRecipients(context, credentials, String.join(",", recipientLists)));
    }

    private void recordReceipt(Receipt receipt) {
        if (receipt.leaf().kind().usesGatewaySequence()) {
            highestFinalSequence.accumulateAndGet(receipt.leaf().sequence(), Math::max);
        }
    }
}
