package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.gateway.Gateway;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.validator.config.NetworkConfig;
import org.nauset.validator.config.SoftwareVersion;
import org.nauset.validator.config.ValidatorConfig;

/** Runs validator 0 as a process of its own, beside three validators in the test JVM. */
@Timeout(180)
class ValidatorProcessTest {
    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private Process process;
    private Path logFile;
    private Path triggerFile;

    /** Arguments: validator.toml, and a file whose existence makes every fsync fail. */
    public static void main(String[] arguments) {
        Path triggerFile = Path.of(arguments[1]);
        System.exit(Validator.run(ValidatorConfig.read(Path.of(arguments[0])), new ValidatorExtensions() {
            @Override
            public Disk decorateDisk(Disk disk) {
                return injectSyncFailure(Disk.class, disk, triggerFile);
            }
        }));
    }

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new InProcessCluster(directory);
        logFile = directory.resolve("validator.log");
        triggerFile = directory.resolve("trigger");
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        process.destroyForcibly().waitFor();
        cluster.close();
    }

    @Test
    void sigtermStopsWithoutAWarningAndReleasesTheStore() throws IOException, InterruptedException {
        startCluster(createProcessBuilder());

        process.destroy();

        assertThat(process.waitFor()).isEqualTo(143);
        assertThat(readLog())
                .contains("softwareVersion=" + SoftwareVersion.VERSION, "has stopped")
                .doesNotContain("WARN", "ERROR");
        cluster.startValidators(0);
        cluster.waitUntilReady();
    }

    @Test
    void failedFsyncExitsWithOneError() throws IOException, InterruptedException {
        startCluster(createProcessBuilder());

        Files.createFile(triggerFile);

        assertThat(process.waitFor()).isOne();
        assertThat(readLog().lines().filter(line -> line.contains("ERROR")))
                .singleElement()
                .asString()
                .contains("validatorIndex=0 stops", "No space left on device");
    }

    @Test
    void servesAndStopsWhileStandardErrorIsBlocked() throws IOException, InterruptedException {
        // The shell fills the pipe, which nobody reads. Its background job ends when the pipe is closed.
        process = prependShellCommand("head -c 2000000 /dev/zero &")
                .redirectOutput(ProcessBuilder.Redirect.PIPE)
                .start();
        cluster.startValidators(1, 2);

        cluster.waitUntilReady();
        finalizeInstruction();

        process.toHandle().destroy();
        assertThat(process.waitFor()).isEqualTo(143);
    }

    @Test
    void dialsEveryAddressOfANameAndLogsTheFailure() throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 peer.test\n127.0.0.1 peer.test\n");
        // The peers do not know this listen address, so only the dials of the process can succeed.
        StringBuilder settings =
                new StringBuilder("peer_listen_address = \"%s\"\n".formatted(TestSupport.findFreeAddress()));
        for (int index = 1; index < InProcessCluster.VALIDATOR_COUNT; index++) {
            int port = cluster.getConfig(index).network().peerListenAddress().port();
            settings.append("peer_addresses.%s = \"peer.test:%s\"\n".formatted(index, port));
        }
        Files.writeString(cluster.getConfigFile(0), settings, StandardOpenOption.APPEND);

        startCluster(createProcessBuilder("-Djdk.net.hosts.file=" + hostsFile));

        assertThat(readLog()).contains("Cannot connect to peerIndex=1 at address=peer.test:");
    }

    @Test
    void namesAPeerAddressWhoseIndexIsNoMember() throws IOException {
        Files.writeString(
                cluster.getConfigFile(0),
                "peer_addresses.2 = \"%s\"\npeer_addresses.22 = \"%<s\"\n"
                        .formatted(cluster.getConfig(2).network().peerListenAddress()),
                StandardOpenOption.APPEND);

        process = createProcessBuilder().start();

        TestSupport.waitUntil("the process listens", () -> readLog().contains("listens on"));
        assertThat(readLog())
                .containsPattern("WARN .*peer_addresses.22 names no member of epoch=0, whose indexes are .0, 1, 2, 3.")
                .doesNotContain("peer_addresses.2 ");
    }

    @Test
    void namesAMissingDataDirectory() throws IOException {
        MoreFiles.deleteRecursively(
                cluster.getConfig(0).storage().dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);

        process = createProcessBuilder().start();

        TestSupport.waitUntil("the process listens", () -> readLog().contains("listens on"));
        assertThat(readLog()).containsPattern("WARN .*/data is missing or empty.*ceremony install");
    }

    @Test
    void keepsDescriptorsFreeWhileIdleConnectionsExceedTheLimit() throws IOException {
        startCluster(prependShellCommand("ulimit -n 700"));
        NetworkConfig network = cluster.getConfig(0).network();

        try (Closer sockets = Closer.create()) {
            for (NetworkAddress address : List.of(
                    network.clientListenAddress(), network.peerListenAddress(), network.metricsListenAddress())) {
                for (int count = 0; count < 800; count++) {
                    sockets.register(new Socket(address.host(), address.port()));
                }
            }
            finalizeInstruction();

            assertThat(cluster.requestPath(0, "/metrics").body())
                    .containsPattern("process_files_open_files [1-5]\\d\\d\\.0");
        }
        assertThat(readLog()).contains("descriptorLimit=700").doesNotContain("Too many open files", "ERROR");
    }

    private void finalizeInstruction() {
        try (Gateway gateway = cluster.openGateway()) {
            gateway.submit(Bytes.parseHex("01"))
                    .outcome()
                    .orTimeout(60, TimeUnit.SECONDS)
                    .join();
        }
        assertThat(cluster.readPayloads(0, 1)).containsExactly(Bytes.parseHex("01"));
    }

    private void startCluster(ProcessBuilder builder) throws IOException {
        process = builder.start();
        cluster.startValidators(1, 2, 3);
        TestSupport.waitUntil("the process is active", () -> readLog().contains("phase=ACTIVE"));
    }

    private ProcessBuilder prependShellCommand(String command) {
        ProcessBuilder builder = createProcessBuilder();
        builder.command().addAll(0, List.of("sh", "-c", command + "\nexec \"$@\"", "sh"));
        return builder;
    }

    private ProcessBuilder createProcessBuilder(String... jvmOptions) {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Xmx256m",
                        getClass().getName(),
                        cluster.getConfigFile(0).toString(),
                        triggerFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.command().addAll(1, List.of(jvmOptions));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("NAUSET_LOG_LEVEL", "INFO");
        return builder;
    }

    private String readLog() {
        try {
            return Files.readString(logFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Decorates a Disk, and each DiskFile that it returns. */
    private static <T> T injectSyncFailure(Class<T> type, T target, Path triggerFile) {
        InvocationHandler handler = (Object proxy, Method method, Object[] arguments) -> {
            if (method.getName().equals("sync") && Files.exists(triggerFile)) {
                throw new IOException("No space left on device");
            }
            try {
                Object result = method.invoke(target, arguments);
                return result instanceof DiskFile file ? injectSyncFailure(DiskFile.class, file, triggerFile) : result;
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            }
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
