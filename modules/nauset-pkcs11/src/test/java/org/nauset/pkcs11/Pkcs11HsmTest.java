package org.nauset.pkcs11;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.key.Hsm;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;

/** Needs Debian's package softhsm2. The module's POM sets SOFTHSM2_CONF. */
class Pkcs11HsmTest {
    private static final Path LIBRARY_FILE = Path.of("/usr/lib/softhsm/libsofthsm2.so");
    private static final String PIN = "pin 7351";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final byte[] MESSAGE = "message".getBytes(StandardCharsets.UTF_8);
    private static final byte[] SEED = Arrays.copyOf(MESSAGE, 32);

    private final Hsm hsm = Hsm.loadImplementation();
    private final Pkcs11Library library = Pkcs11Library.loadLibrary(LIBRARY_FILE);
    private KeyUri uri;

    @TempDir
    Path directory;

    @BeforeEach
    void createToken() throws Exception {
        Files.writeString(Path.of(System.getenv("SOFTHSM2_CONF")), "directories.tokendir = " + directory + "\n");
        library.finalizeLibrary();
        String label = UUID.randomUUID().toString().substring(0, 8);
        Process process = new ProcessBuilder(
                        "softhsm2-util", "--init-token", "--free", "--label", label, "--pin", PIN, "--so-pin", PIN)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.waitFor()).isZero();
        uri = new KeyUri(new KeyUri.Token(Map.of("token", label), LIBRARY_FILE, directory.resolve("pin")), "key", null);
        writePin("\uFEFF" + PIN + "\r\n");
    }

    @Test
    void generatesAKeyOnce() {
        assertThat(hsm.findSigningKey(uri)).isNull();

        SigningKey key = hsm.generateSigningKey(uri);

        assertThat(Ed25519Keys.decodeVerifyingKey(key.getPublicKey()).verify(MESSAGE, key.sign(MESSAGE)))
                .isTrue();
        assertThat(hsm.generateSigningKey(uri).getPublicKey()).isEqualTo(key.getPublicKey());
        assertThatThrownBy(() -> hsm.importSigningKey(uri, SEED)).hasMessageContaining("another key with this name");
    }

    @Test
    void signsLikeTheKeyFileAndExportsNothing() {
        SigningKey key = hsm.importSigningKey(uri, SEED);

        assertThat(key.sign(MESSAGE))
                .isEqualTo(Ed25519Keys.createSigningKey(SEED).sign(MESSAGE));
        assertThatThrownBy(() -> SessionPool.getPool(uri.token())
                        .runOperation(session -> session.readAttribute(
                                session.findObjects(Template.selectPrivateKey(uri))[0], Attribute.VALUE)))
                .hasMessageContaining("C_GetAttributeValue returned 0x11");
    }

    @Test
    void replacesLostSessionsWithoutAFailedCall() {
        SigningKey key = hsm.importSigningKey(uri, SEED);
        byte[] expected = key.sign(MESSAGE);

        library.callFunction(Pkcs11Library.Function.C_Finalize, 0L);

        try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
            List<CompletableFuture<byte[]>> signatures = IntStream.range(0, 400)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> {
                                if (index % 50 == 49) {
                                    library.finalizeLibrary();
                                }
                                return key.sign(MESSAGE);
                            },
                            executor))
                    .toList();
            assertThat(signatures)
                    .allSatisfy(signature -> assertThat(signature.join()).isEqualTo(expected));
        }
    }

    @Test
    void returnsNoSignatureOfAnotherKeyWithTheSameName() {
        SigningKey key = hsm.importSigningKey(uri, SEED);
        SessionPool.getPool(uri.token()).runOperation(session -> {
            session.destroyObject(session.findObjects(Template.selectPrivateKey(uri))[0]);
            session.destroyObject(session.findObjects(Template.selectPublicKey(uri))[0]);
            return session;
        });
        hsm.generateSigningKey(uri);

        assertThatThrownBy(() -> key.sign(MESSAGE))
                .isInstanceOf(KeyUnavailableException.class)
                .hasMessageContaining("does not match its public key");
    }

    @Test
    void sendsARejectedPinOnlyOnce() throws IOException {
        writePin("wrong 7351");
        assertThatThrownBy(() -> hsm.findSigningKey(uri))
                .hasMessageContaining("rejected the PIN in")
                .hasMessageNotContaining("7351");

        // Without a token, another attempt would have another error.
        Path configFile = Path.of(System.getenv("SOFTHSM2_CONF"));
        String settings = Files.readString(configFile);
        Files.writeString(
                configFile, "directories.tokendir = " + Files.createDirectory(directory.resolve("empty")) + "\n");
        assertThatThrownBy(() -> hsm.findSigningKey(uri)).hasMessageContaining("rejected the PIN in");

        writePin(PIN);
        assertThatThrownBy(() -> hsm.findSigningKey(uri)).hasMessageContaining("tokenCount=0");
        Files.writeString(configFile, settings);
        assertThat(hsm.findSigningKey(uri)).isNull();
    }

    @Test
    void sendsNoRejectedPinAfterARestart() throws Throwable {
        writePin("wrong 7351");
        AtomicInteger loginCount = new AtomicInteger();
        try (var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_Login, arguments -> {
            loginCount.incrementAndGet();
            return arguments;
        })) {
            for (int startIndex = 0; startIndex < 3; startIndex++) {
                assertThatThrownBy(() -> new SessionPool(uri.token(), CALL_TIMEOUT).runOperation(session -> 1))
                        .hasMessageContainingAll("rejected the PIN in", "delete " + directory);
            }
            assertThat(loginCount).hasValue(1);

            writePin(PIN);
            assertThat(new SessionPool(uri.token(), CALL_TIMEOUT).<Integer>runOperation(session -> 1))
                    .isOne();
        }
    }

    @Test
    void sendsNoRejectedPinAfterARestartWithoutAWritableDirectory() throws Throwable {
        String stateDirectory = directory.resolve("missing").toString();
        SessionOpener running = new SessionOpener(library, uri.token(), stateDirectory);
        library.runInitialized(_ -> running.openSession());
        library.finalizeLibrary();
        writePin("wrong 7351");
        AtomicInteger loginCount = new AtomicInteger();
        try (var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_Login, arguments -> {
            loginCount.incrementAndGet();
            return arguments;
        })) {
            for (int startIndex = 0; startIndex < 3; startIndex++) {
                SessionOpener opener = new SessionOpener(library, uri.token(), stateDirectory);
                assertThatThrownBy(() -> library.runInitialized(_ -> opener.openSession()))
                        .hasMessageContaining(stateDirectory);
            }
            assertThat(loginCount).hasValue(1);
        }

        writePin(PIN);
        assertThat(library.<Session>runInitialized(_ -> running.openSession())).isNotNull();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sendsNoRejectedPinToATokenThatHidesRejectionsWithoutAWritableDirectory() throws Throwable {
        AtomicInteger loginCount = new AtomicInteger();
        try (var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_Login, _ -> {
            loginCount.incrementAndGet();
            throw new Pkcs11Exception(Pkcs11Library.Function.C_Login, Pkcs11Exception.PIN_INCORRECT);
        })) {
            for (int startIndex = 0; startIndex < 2; startIndex++) {
                SessionOpener opener = new SessionOpener(
                        library, uri.token(), directory.resolve("missing").toString());
                assertThatThrownBy(() -> library.runInitialized(_ -> opener.openSession()));
            }
        }

        assertThat(loginCount).hasValue(1);
    }

    /** PKCS#11 forbids C_Finalize during another call; see journal/bugs/hsm-hung-call.md. */
    @Test
    @ExpectedToFail(withExceptions = KeyUnavailableException.class)
    void libraryThatReconnectsOnlyInItsInitializationSignsBesideAHungCall() throws Throwable {
        SessionPool pool = new SessionPool(uri.token(), CALL_TIMEOUT);
        pool.runOperation(session -> 1);
        AtomicBoolean isConnected = new AtomicBoolean();

        try (var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_Initialize, arguments -> {
            isConnected.set(true);
            return arguments;
        })) {
            // This thread stands for the hung call.
            library.runInitialized(_ -> pool.runOperation(session -> {
                if (!isConnected.get()) {
                    throw new Pkcs11Exception("the connection is lost");
                }
                return 1;
            }));
        }
    }

    @Test
    void recordsARejectedPinInTheStateDirectory(@TempDir Path stateDirectory) {
        new RejectedPinRecord(uri.token(), stateDirectory + ":other").recordRejection(PIN);

        assertThatThrownBy(() -> new RejectedPinRecord(uri.token(), stateDirectory.toString()).checkPin(PIN))
                .hasMessageContaining("delete " + stateDirectory);
    }

    @ParameterizedTest
    @EnumSource(names = {"C_SignInit", "C_Login", "C_GetSlotList", "C_Initialize"})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void callThatDoesNotReturnBlocksNoOtherCall(Pkcs11Library.Function function) throws Throwable {
        byte[] expected = hsm.importSigningKey(uri, SEED).sign(MESSAGE);
        SessionPool pool = new SessionPool(uri.token(), CALL_TIMEOUT);
        pool.runOperation(session -> 1);
        library.finalizeLibrary();
        AtomicInteger callCount = new AtomicInteger();
        CompletableFuture<Void> reply = new CompletableFuture<>();

        try (var _ = new FunctionInterceptor(LIBRARY_FILE, function, arguments -> {
            if (callCount.getAndIncrement() == 0) {
                // A native call keeps its thread's interrupt status, and ignores it.
                while (!reply.isDone()) {
                    Thread.onSpinWait();
                }
            }
            return arguments;
        })) {
            try {
                assertThatThrownBy(() -> pool.runOperation(session -> session.signMessage(uri, MESSAGE)))
                        .isInstanceOf(KeyUnavailableException.class)
                        .hasMessageContaining("has not returned within timeoutMillis");
                assertThat(library.finalizeLibrary()).isFalse();
                assertThat(signWithRetries(pool)).isEqualTo(expected);
            } finally {
                reply.complete(null);
                while (!library.finalizeLibrary()) {
                    Thread.onSpinWait();
                }
            }
        }
    }

    private byte[] signWithRetries(SessionPool pool) throws InterruptedException {
        while (true) {
            try {
                return pool.runOperation(session -> session.signMessage(uri, MESSAGE));
            } catch (KeyUnavailableException _) {
                Thread.sleep(KeyUnavailableException.RETRY_DELAY_MILLIS);
            }
        }
    }

    @Test
    void refusesAPinFileThatEveryoneCanRead() throws IOException {
        Files.setPosixFilePermissions(uri.token().pinFile(), PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(() -> hsm.findSigningKey(uri)).hasMessageContaining("chmod 600");
    }

    @Test
    void namesAMissingLibrary() {
        KeyUri other = KeyUri.parse("pkcs11:object=key?module-path=missing.so&pin-source=pin", directory);

        assertThatThrownBy(() -> hsm.findSigningKey(other))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("missing.so: module-path");
    }

    @Test
    void unwrapsASecretOnlyUnderItsScopeAndNameAndUntilItsKeyIsDestroyed() {
        SecretWrapper wrapper = new SecretWrapper(uri, "scope");
        Path file = directory.resolve("shares");
        Bytes secret = Bytes.wrap(SEED);
        Bytes wrapped = wrapper.wrapSecret("group", "shares", secret);
        Bytes otherWrapped = wrapper.wrapSecret("other-group", "shares", secret);

        assertThat(wrapper.unwrapSecret(file, "shares", wrapped)).isEqualTo(secret);
        assertThatThrownBy(() -> wrapper.unwrapSecret(file, "seed", wrapped)).hasMessageContaining("is damaged");
        assertThatThrownBy(() -> new SecretWrapper(uri, "other").unwrapSecret(file, "shares", wrapped))
                .hasMessageContaining("is damaged");
        assertThatThrownBy(() -> new SecretWrapper(null, "scope").unwrapSecret(file, "shares", wrapped))
                .hasMessageContaining("key_uri");

        wrapper.destroyKey("group");

        assertThatThrownBy(() -> wrapper.unwrapSecret(file, "shares", wrapped))
                .hasMessageContaining("lacks the wrapping key");
        assertThat(wrapper.unwrapSecret(file, "shares", otherWrapped)).isEqualTo(secret);
    }

    /** Each call may cost a round trip, and all of them share one timeout. */
    @Test
    void keysOfOtherApplicationsAddNoCallToAnErasure() throws Throwable {
        hsm.wrapSecret(uri, MESSAGE, SEED);
        int callCount = countCallsOfAnErasure();
        for (int keyIndex = 0; keyIndex < 40; keyIndex++) {
            hsm.wrapSecret(uri.withLabel("other-" + keyIndex), MESSAGE, SEED);
        }
        hsm.wrapSecret(uri, MESSAGE, SEED);

        assertThat(countCallsOfAnErasure()).isEqualTo(callCount);
    }

    private int countCallsOfAnErasure() throws Throwable {
        AtomicInteger callCount = new AtomicInteger();
        UnaryOperator<long[]> counter = arguments -> {
            callCount.incrementAndGet();
            return arguments;
        };
        try (var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_FindObjects, counter);
                var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_GetAttributeValue, counter)) {
            hsm.destroyWrappingKey(uri);
        }
        return callCount.get();
    }

    @Test
    void generalErrorOfTheHsmIsNoDamageOfTheSecret() throws Throwable {
        byte[] wrapped = hsm.wrapSecret(uri, MESSAGE, SEED);
        AtomicInteger failureCount = new AtomicInteger(1);
        UnaryOperator<long[]> fault = arguments -> {
            if (failureCount.getAndDecrement() > 0) {
                throw new Pkcs11Exception("C_DecryptInit", Pkcs11Exception.GENERAL_ERROR);
            }
            return arguments;
        };

        try (var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_DecryptInit, fault)) {
            assertThat(hsm.unwrapSecret(uri.token(), MESSAGE, wrapped)).isEqualTo(SEED);

            failureCount.set(Integer.MAX_VALUE);
            assertThatThrownBy(() -> hsm.unwrapSecret(uri.token(), MESSAGE, wrapped))
                    .isInstanceOf(KeyUnavailableException.class);
        }
    }

    @Test
    void destroysEveryWrappingKeyOfATokenThatFindsOneObjectPerCall() throws Throwable {
        SessionPool pool = SessionPool.getPool(uri.token());
        Template template = Template.selectWrappingKey(uri).setNumber(Attribute.VALUE_LEN, 32);
        pool.runOperation(session -> List.of(session.generateAesKey(template), session.generateAesKey(template)));

        try (var _ = new FunctionInterceptor(LIBRARY_FILE, Pkcs11Library.Function.C_FindObjects, arguments ->
                new long[] {arguments[0], arguments[1], 1, arguments[3]})) {
            hsm.destroyWrappingKey(uri);
        }

        long[] remainingKeys = pool.runOperation(session -> session.findObjects(Template.selectWrappingKey(uri)));
        assertThat(remainingKeys).isEmpty();
    }

    private void writePin(String text) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(uri.token().pinFile(), text), PosixFilePermissions.fromString("rw-------"));
    }
}
