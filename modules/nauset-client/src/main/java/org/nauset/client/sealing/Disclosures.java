package org.nauset.client.sealing;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.query.HistoryCaller;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.FindEntryRequest;
import org.nauset.protocol.grpc.NausetHistoryGrpc;
import org.nauset.protocol.sealing.Disclosure;
import org.nauset.protocol.sealing.Keyring;

/** Creates disclosures from a running cluster. */
public final class Disclosures {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

    private record VerifiedEntry(Receipt receipt, Bytes payload) {}

    private Disclosures() {}

    /**
     * Blocks. The sender's member can disclose an entry as well as a recipient, also after its removal.
     *
     * @param credentials a reader's
     * @throws ClientException NOT_FOUND or PRUNED for position, or UNAVAILABLE
     * @throws MalformedException if the entry is not sealed, its key block is invalid, or keyring cannot open it
     */
    public static Disclosure fetchDisclosure(
            ClientContext context, Credentials credentials, Keyring keyring, long position) {
        try (HistoryCaller caller = new HistoryCaller(context, credentials)) {
            VerifiedEntry entry = caller.findValue(connection -> requestEntry(context, connection, position));
            return createDisclosure(context, credentials, keyring, entry.receipt(), entry.payload());
        }
    }

    /**
     * Like {@link #fetchDisclosure}, for an entry that only an archive or the application still has. The cluster supplies the key
     * directory, which is never pruned.
     */
    public static Disclosure createDisclosure(
            ClientContext context, Credentials credentials, Keyring keyring, Receipt receipt, Bytes payload) {
        CallbackGuard.checkMayBlock("Disclosures.createDisclosure");
        context.getVerifier().verifyReceipt(receipt);
        return Disclosure.create(
                context.getSigningContext().clusterId(),
                receipt,
                payload,
                context.getKeyDirectoryClient().downloadCurrentDirectory(credentials),
                keyring);
    }

    private static CompletableFuture<VerifiedEntry> requestEntry(
            ClientContext context, ValidatorConnection connection, long position) {
        FindEntryRequest request =
                FindEntryRequest.newBuilder().setPosition(position).build();
        return connection
                .callUnary(NausetHistoryGrpc.getFindEntryMethod(), request, READ_TIMEOUT)
                .thenCompose(reply -> {
                    Bytes payload = ApiMessages.toBytes(reply.getPayload());
                    return connection
                            .verifyReceipt(
                                    context,
                                    reply.getReceipt(),
                                    leaf -> leaf.position() == position
                                            && leaf.payloadDigest().equals(EntryLeaf.computePayloadDigest(payload)))
                            .thenApply(receipt -> new VerifiedEntry(receipt, payload));
                });
    }
}
