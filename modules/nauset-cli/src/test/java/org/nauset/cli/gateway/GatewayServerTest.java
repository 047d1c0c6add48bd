package org.nauset.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.tls.TlsIdentity;

class GatewayServerTest {
    private static final int MAX_CONNECTION_COUNT = 8;

    private final List<Socket> sockets = new ArrayList<>();
    private GatewayServer server;

    @BeforeEach
    void startServer() throws Exception {
        server = new GatewayServer(NetworkAddress.parse("127.0.0.1:0"), null, MAX_CONNECTION_COUNT);
        server.startServing(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                response.write(true, StandardCharsets.UTF_8.encode("{}\n"), callback);
                return true;
            }
        });
    }

    @AfterEach
    void stopServer() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void idleConnectionsOfEarlierCallersDoNotExcludeANewOne() throws IOException {
        for (int index = 0; index < 2 * MAX_CONNECTION_COUNT; index++) {
            assertThat(requestBody("/")).isEqualTo("{}");
        }
    }

    @Test
    void connectionsThatSendNothingDoNotExcludeANewCaller() throws IOException {
        for (int index = 0; index < MAX_CONNECTION_COUNT + 2; index++) {
            sockets.add(new Socket(
                    InetAddress.getLoopbackAddress(),
                    URI.create(server.getUrl()).getPort()));
        }
        assertThat(requestBody("/")).isEqualTo("{}");
    }

    @Test
    void namesTheCauseOfAnInvalidPath() throws IOException {
        assertThat(requestBody("/a%zz")).contains("malformed", "Bad Request: ");
    }

    @Test
    void rejectsAKeyThatDoesNotMatchItsCertificate(@TempDir Path directory) throws IOException {
        GatewayCommand.TlsFiles files = new GatewayCommand.TlsFiles();
        files.certificateFile = directory.resolve("first.pem");
        TlsIdentity.generate(SampleValues.CONTEXT, 0, SampleValues.GATEWAY_KEY).write(files.certificateFile);
        files.keyFile = files.certificateFile;
        new GatewayServer(NetworkAddress.parse("127.0.0.1:0"), files, MAX_CONNECTION_COUNT).close();

        files.keyFile = directory.resolve("second.pem");
        TlsIdentity.generate(SampleValues.CONTEXT, 0, SampleValues.GATEWAY_KEY).write(files.keyFile);
        assertThatThrownBy(() -> new GatewayServer(NetworkAddress.parse("127.0.0.1:0"), files, MAX_CONNECTION_COUNT))
                .hasMessageContaining("second.pem fails a handshake");
    }

    @Test
    void secondOfTwoConcurrentFirstStartsKeepsTheToken(@TempDir Path directory) throws IOException {
        BearerToken first = BearerToken.readOrCreate(directory);
        BearerToken.createFile(directory, directory.resolve("token"));

        assertThat(first.matchesHeader("Bearer " + Files.readString(directory.resolve("token"))))
                .isTrue();
    }

    /** Like a connection pool, leaves the connection open unless the response closes it. */
    private String requestBody(String path) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(server.getUrl()).getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream()
                .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(StandardCharsets.UTF_8));
        BufferedReader reader =
                new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        List<String> headers = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
        String body = reader.readLine();
        if (headers.contains("Connection: close")) {
            socket.close();
        }
        return body;
    }
}
