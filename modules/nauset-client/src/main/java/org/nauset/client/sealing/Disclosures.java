package org.nauset.client.sealing;

import java.time.Duration;
import java.util.Objects;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.sealing.Disclosure;
import org.nauset.protocol.sealing.Keyring;

/** Creates disclosures from a running cluster. */
public final class Disclosures {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

    private Disclosures() {}

    /**
     * Blocks. The sender's member can disclose an entry as well as a recipient.
     *
     * @param credentials a reader's
     * @throws ClientException NOT_FOUND or PRUNED for position, or UNAVAILABLE
     * @throws MalformedException if the entry is not sealed, its key block is invalid, or keyring cannot open it
     */
    public static Disclosure fetchDisclosure(
            ClientContext context, Credentials credentials, Keyring keyring, long position) {
        Receipt receipt;
        try (HistoryClient history = new HistoryClient(context, credentials)) {
            receipt = history.fetchReceipt(position);
        }
        return createDisclosure(context, credentials, keyring, receipt, fetchPayload(context, credentials, position));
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

    private static Bytes fetchPayload(ClientContext context, Credentials credentials, long position) {
        try (EntryReader reader = EntryReader.open(context, credentials, position)) {
            EntryBlock block = reader.readBlock(READ_TIMEOUT);
            if (block == null) {
                throw Objects.requireNonNullElseGet(
                        reader.getLastError(),
                        () -> new ClientException(
                                ErrorCode.UNAVAILABLE, "no validator has sent the entry at position=" + position));
            }
            return block.entries().get(0).payload();
        }
    }
}
