package org.nauset.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.client.ClientException;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.client.sealing.DisclosureJson;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.client.sealing.RecipientNames;
import org.nauset.protocol.api.DirectoryAssembler;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.sealing.Disclosure;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.sealing.PayloadOpener;
import org.nauset.protocol.sealing.PayloadSealer;
import org.nauset.protocol.sealing.SealedPayload;

/** What a hostile sender, an arbiter's counterparty and an HTTP caller supply. Member 0 seals for member 1. */
class SealingFuzzTest {
    private static final Digest CLUSTER_ID = SampleValues.CONTEXT.clusterId();
    private static final Digest GATEWAY_ID = Digest.ZERO;
    private static final ReceiptVerifier VERIFIER = new ReceiptVerifier(SampleValues.GENESIS);
    private static final List<Keyring> KEYRINGS = new ArrayList<>();
    private static final List<PayloadOpener> OPENERS = new ArrayList<>();

    private static KeyDirectory directory = KeyDirectory.EMPTY;
    private static SealedPayload sealed;

    /** The keys are fixed, so that a saved input keeps its meaning. */
    @BeforeAll
    static void sealPayload(@TempDir Path root) {
        for (int memberIndex = 0; memberIndex < 2; memberIndex++) {
            byte[] privateKey = new byte[32];
            Arrays.fill(privateKey, (byte) memberIndex);
            Keyring keyring = Keyring.openOrCreate(root.resolve("member-" + memberIndex));
            directory = directory.withPublications(
                    List.of(new KeyPublication(memberIndex, keyring.addKey(privateKey), false)));
            KEYRINGS.add(keyring);
            OPENERS.add(new PayloadOpener(CLUSTER_ID, keyring));
        }
        sealed = new PayloadSealer(CLUSTER_ID, GATEWAY_ID, 0)
                .sealPayload(directory, Set.of(1), Bytes.wrap(new byte[20]));
    }

    /** No exception is permitted, and both parties must get the same result. */
    @MethodSource("listSealedPayloads")
    @FuzzTest
    void fuzzSealedPayload(byte[] input) {
        Entry entry = createEntry(Bytes.wrap(input));
        assertThat(OPENERS.get(0).openEntry(entry, directory))
                .isEqualTo(OPENERS.get(1).openEntry(entry, directory));
    }

    @MethodSource("listDisclosures")
    @FuzzTest
    void fuzzDisclosureJson(byte[] input) throws Exception {
        FuzzSupport.checkParser(
                input,
                MalformedException.class,
                () -> DisclosureJson.verifyLine(new String(input, StandardCharsets.UTF_8), VERIFIER));
    }

    @MethodSource("listPreparedInstructions")
    @FuzzTest
    void fuzzPreparedInstruction(byte[] input) throws Exception {
        FuzzSupport.checkParser(
                input,
                MalformedException.class,
                () -> assertThat(PreparedInstruction.decode(Bytes.wrap(input)).encode())
                        .isEqualTo(Bytes.wrap(input)));
    }

    @MethodSource("listRecipientLists")
    @FuzzTest
    void fuzzRecipientList(byte[] input) throws Exception {
        FuzzSupport.checkParser(
                input,
                ClientException.class,
                () -> assertThat(RecipientNames.parseList(new String(input, StandardCharsets.UTF_8)))
                        .hasSizeBetween(1, 8));
    }

    /** An accepted directory has the header's digest. */
    @MethodSource("listDirectoryPages")
    @FuzzTest
    void fuzzDirectoryPage(byte[] input) throws Exception {
        DirectoryPage page;
        try {
            page = DirectoryPage.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            return;
        }
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            DirectoryAssembler.Result result =
                    new DirectoryAssembler(KeyDirectory.EMPTY).addPage(page, SampleValues.GENESIS.createCommittee());
            if (result != null) {
                assertThat(result.directory().getDigest())
                        .isEqualTo(result.checkpoint().header().directoryDigest());
            }
        });
    }

    static Stream<byte[]> listDirectoryPages() {
        return Stream.of(InboxMessages.encodeDirectoryPage(createReceipt().checkpoint(), directory.getPublications(), 0)
                .toByteArray());
    }

    static Stream<byte[]> listSealedPayloads() {
        return Stream.of(sealed.payload().toByteArray(), new byte[188]);
    }

    static Stream<byte[]> listDisclosures() {
        Receipt receipt = createReceipt();
        String line = DisclosureJson.formatDisclosure(
                Disclosure.create(CLUSTER_ID, receipt, sealed.payload(), directory, KEYRINGS.get(1)));
        assertThat(DisclosureJson.verifyLine(line, VERIFIER).receipt()).isEqualTo(receipt);
        return FuzzSupport.encodeTexts(line);
    }

    static Stream<byte[]> listPreparedInstructions() {
        return Stream.of(
                new PreparedInstruction(GATEWAY_ID, sealed.attributes().withDeadlineMillis(1), sealed.payload())
                        .encode()
                        .toByteArray());
    }

    static Stream<byte[]> listRecipientLists() {
        return FuzzSupport.encodeTexts("bank-7, index:9");
    }

    private static Receipt createReceipt() {
        Entry entry = createEntry(sealed.payload());
        BlockHeader header = new BlockHeader(
                WireFormat.V4,
                1,
                Digest.ZERO,
                0,
                1,
                entry.getContentBytes(),
                entry.computeLeaf().computeDigest(),
                Digest.ZERO,
                0,
                Digest.ZERO,
                0,
                Digest.ZERO,
                directory.getDigest());
        return new Receipt(entry.computeLeaf(), Bytes.EMPTY, FuzzSupport.signHeader(header));
    }

    private static Entry createEntry(Bytes payload) {
        return new Entry(WireFormat.V4, 0, EntryKind.INSTRUCTION, 0, GATEWAY_ID, 0, 0, payload, sealed.attributes());
    }
}
