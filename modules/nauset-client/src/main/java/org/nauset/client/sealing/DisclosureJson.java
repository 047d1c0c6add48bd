package org.nauset.client.sealing;

import java.util.List;
import java.util.Map;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.sealing.Disclosure;
import org.nauset.protocol.sealing.KeyDirectory;

/** A disclosure as one line of JSON. It holds a secret, and verification covers every field. */
public final class DisclosureJson {
    /** The largest payload and 200,000 keys. */
    public static final int MAX_LINE_LENGTH = 16 << 20;

    /** @param directory the payload of each key publication */
    record DisclosureLine(Map<String, Object> receipt, Bytes payload, List<Bytes> directory, Bytes seed) {}

    private DisclosureJson() {}

    public static String formatDisclosure(Disclosure disclosure) {
        DisclosureLine line = new DisclosureLine(
                JsonDocuments.parseFields(ReceiptJson.formatReceipt(disclosure.receipt())),
                disclosure.payload(),
                disclosure.directory().getPublications().stream()
                        .map(KeyPublication::encode)
                        .toList(),
                disclosure.seed());
        return JsonDocuments.formatDocument(line, false);
    }

    /** @throws MalformedException with the reason, unless text is a valid disclosure of the verifier's cluster */
    public static Disclosure verifyLine(String text, ReceiptVerifier verifier) {
        MalformedException.checkRange("lineLength", text.length(), 1, MAX_LINE_LENGTH);
        DisclosureLine line;
        try {
            line = JsonDocuments.parseDocument(text, DisclosureLine.class);
        } catch (IllegalArgumentException exception) {
            throw new MalformedException(String.valueOf(exception.getMessage()));
        }
        Disclosure disclosure = new Disclosure(
                ReceiptJson.verifyLine(JsonDocuments.formatDocument(line.receipt(), false), verifier),
                line.payload(),
                KeyDirectory.EMPTY.withPublications(line.directory().stream()
                        .map(encoded -> ByteReader.decode(encoded, KeyPublication::read))
                        .toList()),
                line.seed());
        if (!disclosure
                .directory()
                .getDigest()
                .equals(disclosure.receipt().checkpoint().header().directoryDigest())) {
            throw new MalformedException("the directory does not have the digest in the receipt's checkpoint");
        }
        disclosure.openPayload(verifier.getSigningContext().clusterId());
        return disclosure;
    }
}
