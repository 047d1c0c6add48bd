package org.nauset.gateway.internal.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** The one server of a test JVM, which ends with it. */
public final class PostgresServer {
    public static final PostgresServer INSTANCE = assertDoesNotThrow(PostgresServer::new);

    private final Path directory = Files.createTempDirectory("nauset-postgres");
    private Process process;
    private int port;

    /** Another process can bind a free port before the server does. */
    private PostgresServer() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> assertDoesNotThrow(this::stopServer)));
        Path logFile = directory.resolve("log");
        do {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                port = socket.getLocalPort();
            }
            process = new ProcessBuilder(
                            "../../scripts/run-postgres", getDataDirectory().toString(), String.valueOf(port))
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
            waitUntil(() -> !process.isAlive() || contentOf(logFile.toFile()).contains("ready to accept connections"));
        } while (contentOf(logFile.toFile()).contains("could not bind"));
        assertThat(process.isAlive()).as(contentOf(logFile.toFile())).isTrue();
    }

    public static void runShell(String command) throws IOException, InterruptedException {
        Process shell = new ProcessBuilder("bash", "-o", "pipefail", "-c", command)
                .redirectErrorStream(true)
                .start();
        String output = new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(shell.waitFor()).as(output).isZero();
    }

    public int getPort() {
        return port;
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    public void executeSql(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(formatUrl("postgres"));
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    String formatUrl(String database) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=nauset";
    }

    /** After SIGTERM, the server would first sync the files of every test's databases. */
    private void stopServer() throws IOException, InterruptedException {
        runShell("kill -QUIT " + process.pid());
        process.waitFor();
        runShell("rm -r '" + directory + "'");
    }
}
