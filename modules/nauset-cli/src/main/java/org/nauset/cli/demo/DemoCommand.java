package org.nauset.cli.demo;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.validator.peer.LoopbackPorts;
import picocli.CommandLine.Command;

/** {@code nauset demo}. */
@Command(name = "demo", description = "Starts four validators, submits payments, compares the orders and cleans up.")
public final class DemoCommand implements Callable<Integer> {
    private static final int VALIDATOR_COUNT = 4;
    private static final int PAYMENTS_PER_GATEWAY = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int SHORT_DIGEST_LENGTH = 12;

    private record SubmittedPayment(String text, Submission submission) {}

    private record FinalPayment(String text, EntryLeaf leaf, long height) {}

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        try (TemporaryCluster cluster = new TemporaryCluster(LoopbackPorts::reservePorts)) {
            System.err.printf("Starting %d validator processes...%n", VALIDATOR_COUNT);
            ClusterLayout layout = cluster.startCluster(VALIDATOR_COUNT, VALIDATOR_COUNT, TIMEOUT);
            ClientConfig readerConfig = ClientConfig.read(layout.getReaderConfigFile());
            try (ClientContext context = ClientContext.open(readerConfig)) {
                System.err.println("Submitting payments through one gateway per member...");
                List<FinalPayment> payments = submitPayments(context, layout);
                printReceipts(payments);
                compareOrders(
                        context,
                        readerConfig.readCredentials(CallerRole.READER),
                        payments.stream().map(FinalPayment::leaf).toList());
            }
            System.err.println("Stopping the validators and deleting their files...");
        }
        return 0;
    }

    /** Returns the payments in position order. */
    private static List<FinalPayment> submitPayments(ClientContext context, ClusterLayout layout)
            throws InterruptedException, ExecutionException {
        List<Gateway> gateways = new ArrayList<>();
        try {
            List<SubmittedPayment> submittedPayments = new ArrayList<>();
            for (int memberIndex = 0; memberIndex < VALIDATOR_COUNT; memberIndex++) {
                Credentials credentials = ClientConfig.read(layout.getGatewayConfigFile(memberIndex))
                        .readCredentials(CallerRole.GATEWAY);
                Gateway gateway = Gateway.open(
                        context, credentials, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});
                gateways.add(gateway);
                for (int i = 1; i <= PAYMENTS_PER_GATEWAY; i++) {
                    String text = "member-%s pays member-%s EUR %s.00"
                            .formatted(memberIndex, (memberIndex + i) % VALIDATOR_COUNT, 100 * (memberIndex + 1) + i);
                    submittedPayments.add(new SubmittedPayment(
                            text, gateway.submit(Bytes.wrap(text.getBytes(StandardCharsets.UTF_8)))));
                }
            }
            List<FinalPayment> finalPayments = new ArrayList<>();
            for (SubmittedPayment payment : submittedPayments) {
                finalPayments.add(waitUntilFinal(payment));
            }
            finalPayments.sort(
                    Comparator.comparingLong(payment -> payment.leaf().position()));
            return finalPayments;
        } finally {
            gateways.forEach(Gateway::close);
        }
    }

    private static FinalPayment waitUntilFinal(SubmittedPayment payment)
            throws InterruptedException, ExecutionException {
        try {
            Outcome outcome = payment.submission().outcome().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            if (outcome.status() != Outcome.Status.FINAL) {
                throw new CommandException("a payment ended with status=" + outcome.status());
            }
            return new FinalPayment(
                    payment.text(),
                    outcome.receipt().leaf(),
                    outcome.receipt().checkpoint().header().height());
        } catch (TimeoutException e) {
            throw new CommandException("no receipt within timeoutSeconds=" + TIMEOUT.toSeconds(), e);
        }
    }

    private static void printReceipts(List<FinalPayment> payments) {
        String rowFormat = "%8s  %5s  %-12s  %8s  %s%n";
        System.out.printf("%d receipts, each verified against the cluster's public key:%n", payments.size());
        System.out.printf(rowFormat, "position", "block", "gateway", "sequence", "payload");
        for (FinalPayment payment : payments) {
            EntryLeaf leaf = payment.leaf();
            System.out.printf(
                    rowFormat,
                    leaf.position(),
                    payment.height(),
                    abbreviateDigest(leaf.clientId()),
                    leaf.sequence(),
                    payment.text());
        }
    }

    private static void compareOrders(ClientContext context, Credentials credentials, List<EntryLeaf> expectedOrder) {
        for (int validatorIndex = 0; validatorIndex < VALIDATOR_COUNT; validatorIndex++) {
            List<EntryLeaf> order = readOrder(context, credentials, validatorIndex, expectedOrder.size());
            ByteWriter encodedOrder = new ByteWriter();
            order.forEach(leaf -> leaf.write(encodedOrder));
            System.out.printf(
                    "validator %d: %d entries, order digest %s%n",
                    validatorIndex,
                    order.size(),
                    abbreviateDigest(Digest.computeSha256(Bytes.EMPTY, encodedOrder.toBytes())));
            if (!order.equals(expectedOrder)) {
                throw new CommandException("the order of validator " + validatorIndex + " differs from the receipts");
            }
        }
        System.out.printf("All %d orders agree with each other and with the receipts.%n", VALIDATOR_COUNT);
    }

    private static List<EntryLeaf> readOrder(
            ClientContext context, Credentials credentials, int validatorIndex, int entryCount) {
        List<EntryLeaf> order = new ArrayList<>();
        try (EntryReader reader = EntryReader.openPinned(context, credentials, 0, validatorIndex)) {
            while (order.size() < entryCount) {
                EntryBlock block = reader.readBlock(TIMEOUT);
                if (block == null) {
                    throw new CommandException("validator %s did not serve position=%s within timeoutSeconds=%s"
                            .formatted(validatorIndex, order.size(), TIMEOUT.toSeconds()));
                }
                block.entries().stream().map(Entry::computeLeaf).forEach(order::add);
            }
        }
        return order;
    }

    private static String abbreviateDigest(Digest digest) {
        return digest.toHex().substring(0, SHORT_DIGEST_LENGTH);
    }
}
