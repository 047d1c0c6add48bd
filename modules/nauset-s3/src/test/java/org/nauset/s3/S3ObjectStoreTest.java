package org.nauset.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.storage.object.ObjectDamageException;

/** Responses that a real server does not give on request. checks/archive/object_storage.py uses a real one. */
class S3ObjectStoreTest {
    private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
    private final List<String> otherServerRequests = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
        assertThat(otherServerRequests).isEmpty();
    }

    /** Every endpoint that the properties name is a server of this test. */
    @Test
    @RestoreSystemProperties
    void ignoresTheEndpointsAndCredentialsOfTheEnvironment() throws IOException {
        String otherUrl = startOtherServer();
        List.of("aws.endpointUrl", "aws.endpointUrlS3", "aws.ec2MetadataServiceEndpoint")
                .forEach(name -> System.setProperty(name, otherUrl));
        System.setProperty("aws.defaultsMode", "auto");
        System.setProperty("aws.accessKeyId", "other-id");
        System.setProperty("aws.secretAccessKey", "other-secret");
        List<String> requests = new CopyOnWriteArrayList<>();
        S3ObjectStore store = createStore(exchange -> {
            requests.add(exchange.getRequestURI() + " "
                    + exchange.getRequestHeaders().getFirst("Range") + " "
                    + exchange.getRequestHeaders().getFirst("Authorization"));
            sendResponse(exchange, 206, "abc");
        });

        assertThat(store.readRange("key", 10, 5)).isEqualTo(Bytes.wrap("abc".getBytes(UTF_8)));

        assertThat(requests)
                .isNotEmpty()
                .allMatch(request ->
                        request.startsWith("/bucket/prefix/key bytes=10-14 AWS4-HMAC-SHA256 Credential=file-id/"));
    }

    @ParameterizedTest
    @ValueSource(ints = {301, 302, 307})
    void followsNoRedirect(int status) throws IOException {
        String otherUrl = startOtherServer();
        S3ObjectStore store = createStore(exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("Location", otherUrl + "/bucket/key");
            sendResponse(exchange, status, "<Error><Code>Redirect</Code></Error>");
        });

        assertThatThrownBy(() -> store.readRange("key", 0, 5)).hasMessageContaining("status=" + status);
        assertThatThrownBy(() -> store.listNames("a/")).hasMessageContaining("status=" + status);
        assertThatThrownBy(() -> store.putObject("key", 1, Bytes.EMPTY, () -> new ByteArrayInputStream(new byte[1])))
                .isInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @CsvSource({"404, NoSuchKey, true", "404, NoSuchBucket, false", "403, AccessDenied, false", "503, SlowDown, false"})
    void onlyAMissingKeyIsDamage(int status, String code, boolean isDamage) throws IOException {
        S3ObjectStore store =
                createStore(exchange -> sendResponse(exchange, status, "<Error><Code>" + code + "</Code></Error>"));

        assertThatThrownBy(() -> store.readRange("key", 0, 5))
                .isExactlyInstanceOf(isDamage ? ObjectDamageException.class : IOException.class);
    }

    @Test
    void refusesAResponseThatIgnoresTheRange() throws IOException {
        S3ObjectStore store = createStore(exchange -> sendResponse(exchange, 200, "the whole object"));

        assertThatThrownBy(() -> store.readRange("key", 4, 5)).hasMessageContaining("exceeds the requested length=5");
    }

    @Test
    void abandonsAResponseThatStops() throws IOException {
        S3ObjectStore store = createStore(exchange -> {
            exchange.sendResponseHeaders(206, 5);
            exchange.getResponseBody().write(1);
            exchange.getResponseBody().flush();
        });

        assertThatThrownBy(() -> store.readRange("key", 0, 5)).isExactlyInstanceOf(IOException.class);
    }

    /** Five responses take 7 s together, so each would have taken 1.4 s alone. */
    @Test
    void readsThatShareASlowLinkOutlastTheTimeoutOfOne() throws Exception {
        S3ObjectStore store = createStore(exchange -> sendSlowResponse(exchange, 70));
        Callable<Integer> read = () -> store.readRange("key", 0, 1 << 20).getLength();

        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> length : executor.invokeAll(Collections.nCopies(5, read))) {
                assertThat(length.get()).isEqualTo(70);
            }
        }
    }

    @Test
    void abandonsASingleResponseThatKeepsArrivingSlowly() throws IOException {
        S3ObjectStore store = createStore(exchange -> sendSlowResponse(exchange, 600));

        assertThatThrownBy(() -> store.readRange("key", 0, 1 << 20)).hasMessageContaining("timeout");
    }

    @Test
    void uploadsInPartsAfterATimeout() throws IOException {
        List<String> bodies = new CopyOnWriteArrayList<>();
        String url = startServer(exchange -> {
            String query = exchange.getRequestURI().getQuery();
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            if (query != null) {
                bodies.add(body);
                exchange.getResponseHeaders().add("ETag", "tag");
                sendResponse(exchange, 200, "<Result><UploadId>7</UploadId></Result>");
            }
        });
        S3ObjectStore store = new S3ObjectStore(
                readConfig(url + "/bucket"),
                new S3ObjectStore.UploadLimits(Duration.ofSeconds(5), Duration.ZERO, Long.MAX_VALUE, 4),
                HttpsURLConnection::getDefaultSSLSocketFactory);
        ThrowingCallable upload =
                () -> store.putObject("key", 7, Bytes.EMPTY, () -> new ByteArrayInputStream("abcdefg".getBytes(UTF_8)));

        assertThatThrownBy(upload).hasMessageContaining("timeout");
        assertThatCode(upload).doesNotThrowAnyException();
        assertThat(bodies).containsSequence("abcd", "efg");
    }

    /** A short result would mean that the object ends there, and so is damaged. */
    @Test
    void connectionThatEndsInsideAResponseIsNoShortObject() throws IOException {
        S3ObjectStore store = createStore(exchange -> {
            exchange.sendResponseHeaders(206, 5);
            exchange.getResponseBody().write(1);
            exchange.getResponseBody().flush();
            throw new IOException("the server closes the connection after this exception");
        });

        assertThatThrownBy(() -> store.readRange("key", 0, 5)).isExactlyInstanceOf(IOException.class);
    }

    @Test
    void listsEveryPage() throws IOException {
        S3ObjectStore store = createStore(exchange -> sendResponse(
                exchange,
                200,
                exchange.getRequestURI().getQuery().contains("continuation-token=next")
                        ? "<ListBucketResult><IsTruncated>false</IsTruncated><CommonPrefixes><Prefix>prefix/a/sub/</Prefix></CommonPrefixes></ListBucketResult>"
                        : "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
                                + "<Contents><Key>prefix/a/file</Key></Contents></ListBucketResult>"));

        assertThat(store.listNames("a/")).containsExactly("file", "sub");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "<ListBucketResult/>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
            })
    void listingEndsOnlyAtAPageThatSaysSo(String lastPage) throws IOException {
        S3ObjectStore store = createStore(exchange -> sendResponse(
                exchange,
                200,
                exchange.getRequestURI().getQuery().contains("continuation-token=next")
                        ? lastPage
                        : "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
                                + "<Contents><Key>prefix/a/file</Key></Contents></ListBucketResult>"));

        assertThatThrownBy(() -> store.listNames("a/")).hasMessageContaining("neither IsTruncated=false");
    }

    /** The server never reads the body, which exceeds both socket buffers. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void uploadOverTlsEndsAtItsTimeout() throws Exception {
        SSLContext tlsContext = createTlsContext();
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
        server.createContext("/", exchange -> {
            if (!exchange.getRequestMethod().equals("PUT")) {
                sendResponse(exchange, 206, "abc");
            }
        });
        server.start();
        servers.add(server);
        S3ObjectStore store = new S3ObjectStore(
                readConfig("https://127.0.0.1:" + server.getAddress().getPort() + "/bucket"),
                new S3ObjectStore.UploadLimits(Duration.ofSeconds(3), Duration.ZERO, Long.MAX_VALUE, 1),
                tlsContext::getSocketFactory);
        byte[] content = new byte[48 << 20];

        assertThatThrownBy(() ->
                        store.putObject("key", content.length, Bytes.EMPTY, () -> new ByteArrayInputStream(content)))
                .hasMessageContaining("timeout");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadsALargeObjectInParts(boolean isRefused) throws IOException {
        List<String> requests = new CopyOnWriteArrayList<>();
        String url = startServer(exchange -> {
            String query = exchange.getRequestURI().getQuery();
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            requests.add(exchange.getRequestMethod() + " " + body.replaceAll("<[^>]*>", ""));
            exchange.getResponseHeaders().add("ETag", "tag-" + body.length());
            if (isRefused && query.contains("partNumber=2")) {
                sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
            } else {
                sendResponse(
                        exchange,
                        200,
                        query.startsWith("uploads") ? "<Result><UploadId>7</UploadId></Result>" : "<Result/>");
            }
        });
        S3ObjectStore store = new S3ObjectStore(
                readConfig(url + "/bucket"),
                new S3ObjectStore.UploadLimits(Duration.ofSeconds(60), Duration.ZERO, 6, 4),
                HttpsURLConnection::getDefaultSSLSocketFactory);
        ThrowingCallable upload =
                () -> store.putObject("key", 7, Bytes.EMPTY, () -> new ByteArrayInputStream("abcdefg".getBytes(UTF_8)));

        if (isRefused) {
            assertThatThrownBy(upload).hasMessageContaining("status=403");
        } else {
            assertThatCode(upload).doesNotThrowAnyException();
        }
        assertThat(requests)
                .containsExactly("POST ", "PUT abcd", "PUT efg", isRefused ? "DELETE " : "POST tag-41tag-32");
    }

    @ParameterizedTest
    @CsvSource({
        "s3://bucket/prefix, expected https://HOST",
        "https://store.example, invalid bucket",
        "https://store.example/Bucket, invalid bucket",
        "https://store.example/bucket--usw2-az1--x-s3, invalid bucket",
        "https://store.example/bucket/../other, invalid bucket",
        "https://store.example/bucket?x=1, expected https://HOST",
        "https://id:s3cret@store.example/bucket, expected https://HOST",
        "https://id:s3cret @store.example/bucket, not a URL",
        "http://store.example/bucket, unencrypted"
    })
    void namesAnInvalidUrlWithoutQuotingIt(String url, String expectedMessage) {
        assertThatThrownBy(() -> readConfig(url))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("archive_url", expectedMessage)
                .hasMessageNotContaining("s3cret");
    }

    @Test
    void refusesCredentialsThatOthersCanRead() throws IOException {
        S3Config config = readConfig(startOtherServer() + "/bucket/");
        assertThat(config.keyPrefix()).isEmpty();
        Files.setPosixFilePermissions(config.credentialsFile(), PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(() -> new S3ObjectStore(config)).hasMessageContaining("chmod 600");
    }

    /** Has and trusts one certificate for 127.0.0.1. */
    private SSLContext createTlsContext() throws Exception {
        Path file = directory.resolve("server.p12");
        String password = "test-password";
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=store",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        password)
                .redirectErrorStream(true)
                .start();
        String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
        assertThat(keytool.waitFor()).as(output).isZero();
        KeyStore keyStore = KeyStore.getInstance(file.toFile(), password.toCharArray());
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
        keyManagers.init(keyStore, password.toCharArray());
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(keyStore);
        SSLContext tlsContext = SSLContext.getInstance("TLS");
        tlsContext.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        return tlsContext;
    }

    private S3ObjectStore createStore(HttpHandler handler) throws IOException {
        return new S3ObjectStore(readConfig(startServer(handler) + "/bucket/prefix"));
    }

    private S3Config readConfig(String url) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(
                        directory.resolve("s3.toml"), "access_key_id = 'file-id'\nsecret_access_key = 'file-secret'\n"),
                PosixFilePermissions.fromString("rw-------"));
        return S3Config.read(ConfigFile.read(Files.writeString(
                directory.resolve("store.toml"),
                "archive_url = '" + url + "'\narchive_credentials_file = 's3.toml'\n")));
    }

    private String startOtherServer() throws IOException {
        return startServer(exchange -> {
            otherServerRequests.add(exchange.getRequestURI().toString());
            sendResponse(exchange, 404, "unexpected");
        });
    }

    private String startServer(HttpHandler handler) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Sends one byte per 100 ms. */
    private static void sendSlowResponse(HttpExchange exchange, int byteCount) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(206, byteCount);
            for (int index = 0; index < byteCount; index++) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                exchange.getResponseBody().write(index);
                exchange.getResponseBody().flush();
            }
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] content = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, content.length);
            exchange.getResponseBody().write(content);
        }
    }
}
