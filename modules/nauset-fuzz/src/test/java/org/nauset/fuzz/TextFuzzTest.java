package org.nauset.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.admin.cluster.HostsFile;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.tls.TlsIdentity;

/** The files and strings that operators and auditors supply. */
class TextFuzzTest {
    private static final ReceiptVerifier VERIFIER = new ReceiptVerifier(SampleValues.GENESIS);

    static {
        // As in production. The library's assertions fail on some malformed input that it otherwise reports.
        TextFuzzTest.class.getClassLoader().setPackageAssertionStatus("org.tomlj", false);
    }

    @TempDir
    static Path directory;

    @MethodSource("listReceiptLines")
    @FuzzTest
    void fuzzReceiptJson(byte[] input) throws Exception {
        FuzzSupport.checkParser(
                input,
                MalformedException.class,
                () -> ReceiptJson.verifyLine(new String(input, StandardCharsets.UTF_8), VERIFIER));
    }

    @MethodSource("listAddresses")
    @FuzzTest
    void fuzzAddress(byte[] input) throws Exception {
        FuzzSupport.checkParser(
                input,
                IllegalArgumentException.class,
                () -> NetworkAddress.parse(new String(input, StandardCharsets.UTF_8)));
    }

    @MethodSource("listHostsFiles")
    @FuzzTest
    void fuzzHostsFile(byte[] input) throws Exception {
        checkFileParser(input, HostsFile::read);
    }

    @MethodSource("listKeyFiles")
    @FuzzTest
    void fuzzKeyFile(byte[] input) throws Exception {
        checkFileParser(input, file -> assertThat(SecretKeyFile.read(file)).hasSize(32));
    }

    @MethodSource("listGenesisFiles")
    @FuzzTest
    void fuzzGenesisFile(byte[] input) throws Exception {
        checkFileParser(input, file -> GenesisFile.read(file).computeSigningContext());
    }

    @MethodSource("listConfigFiles")
    @FuzzTest
    void fuzzConfigFile(byte[] input) throws Exception {
        checkFileParser(input, file -> {
            ConfigFile config = ConfigFile.read(file);
            config.getPath("key_file", "key");
            config.getInt("member_index", 0, 0, 3);
            config.getIntList("preferred_validators", 0, 3);
            config.getAddressTable("validator_addresses", 4);
            config.rejectUnknownKeys();
        });
    }

    @MethodSource("listTlsIdentityFiles")
    @FuzzTest
    void fuzzTlsIdentityFile(byte[] input) throws Exception {
        checkFileParser(input, TlsIdentity::read);
    }

    static Stream<byte[]> listReceiptLines() {
        return FuzzSupport.encodeTexts(
                ReceiptJson.formatReceipt(FuzzSupport.createSignedBlock(1).createReceipt(2)));
    }

    static Stream<byte[]> listAddresses() {
        return FuzzSupport.encodeTexts("node.example:7000", "127.0.0.1:0", "[::1%lo]:65535");
    }

    static Stream<byte[]> listHostsFiles() {
        return FuzzSupport.encodeTexts("\uFEFFnode.example # comment\r\n\n127.0.0.1\n::1");
    }

    static Stream<byte[]> listKeyFiles() throws IOException {
        return readWrittenFile(file -> SecretKeyFile.write(file, new byte[32]));
    }

    static Stream<byte[]> listGenesisFiles() throws IOException {
        return readWrittenFile(file -> GenesisFile.write(file, SampleValues.GENESIS));
    }

    static Stream<byte[]> listConfigFiles() {
        return FuzzSupport.encodeTexts(
                "key_file = \"a.key\"\nmember_index = 1\npreferred_validators = [0, 2]\n[validator_addresses]\n1 = \"node.example:7000\"\n");
    }

    static Stream<byte[]> listTlsIdentityFiles() throws IOException {
        return readWrittenFile(
                TlsIdentity.generate(SampleValues.CONTEXT, 0, SampleValues.VALIDATOR_KEYS.getFirst())::write);
    }

    private static Stream<byte[]> readWrittenFile(Consumer<Path> writer) throws IOException {
        Path file = Files.createTempDirectory(directory, "seed").resolve("file");
        writer.accept(file);
        return Stream.of(Files.readAllBytes(file));
    }

    private static void checkFileParser(byte[] input, Consumer<Path> parser) throws Exception {
        Path file = Files.write(directory.resolve("input"), input);
        FuzzSupport.checkParser(input, ConfigException.class, () -> parser.accept(file));
        Files.delete(file);
    }
}
