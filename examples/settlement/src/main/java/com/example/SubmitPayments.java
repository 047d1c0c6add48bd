package com.example;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.JournalSettings;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Arguments: GATEWAY_CONFIG JOURNAL_FILE PAYMENT... Prints each payment's receipt. Running it again, also after a crash,
 * prints the same receipts and pays nothing twice.
 */
public final class SubmitPayments {
    public static void main(String[] arguments) throws InterruptedException {
        ClientConfig config = ClientConfig.read(Path.of(arguments[0]));
        Credentials credentials = config.readCredentials(CallerRole.GATEWAY);
        JournalSettings journal = JournalSettings.createForSqlite(Path.of(arguments[1]));
        try (ClientContext context = ClientContext.open(config);
                DurableGateway gateway =
                        DurableGateway.open(context, credentials, GatewaySettings.fromConfig(config), journal)) {
            for (String text : List.of(arguments).subList(2, arguments.length)) {
                Outcome outcome = submitPayment(gateway, text);
                if (outcome.status() != Outcome.Status.FINAL) {
                    throw new IllegalStateException("status=" + outcome.status() + "; expected FINAL");
                }
                System.out.println(ReceiptJson.formatReceipt(outcome.receipt()));
            }
        }
    }

    private static Outcome submitPayment(DurableGateway gateway, String text) throws InterruptedException {
        Payment payment = Payment.parseText(text)
                .orElseThrow(() -> new IllegalArgumentException("payment=" + text + "; expected REFERENCE,CREDITOR,CENTS"));
        Bytes payload = Bytes.wrap(text.getBytes(StandardCharsets.UTF_8));
        while (true) {
            try {
                return ClientException.joinCall(
                        gateway.submit(payment.reference(), payload).thenCompose(DurableSubmission::outcome));
            } catch (ClientException error) {
                boolean isTransient = error.getCode() == ErrorCode.UNAVAILABLE || error.getCode() == ErrorCode.OVERLOADED;
                if (!isTransient || gateway.getStatus().phase() == DurableStatus.Phase.CLOSED) {
                    throw error;
                }
                Thread.sleep(1000);
            }
        }
    }
}
