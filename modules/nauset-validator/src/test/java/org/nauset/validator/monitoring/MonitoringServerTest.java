package org.nauset.validator.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.validator.monitoring.MonitoringServer.Health;
import org.nauset.validator.runtime.TestSupport;

@Timeout(60)
class MonitoringServerTest {
    private final NetworkAddress address = TestSupport.findFreeAddress();
    private final CompletableFuture<String> metricsText = new CompletableFuture<>();
    private final Closer sockets = Closer.create();
    private final MonitoringServer server = new MonitoringServer(
            address,
            metricsText::join,
            (path, _) -> Map.of("/livez", new Health(true, "live"), "/readyz", new Health(false, "starting"))
                    .get(path),
            Thread.ofPlatform().daemon().factory());

    @AfterEach
    void closeServer() throws IOException {
        metricsText.complete("");
        sockets.close();
        server.close();
    }

    @Test
    void answersProbesWhileOtherRequestsAreStalled() throws IOException {
        Socket oldest = sendText("");
        for (int count = 0; count < 200; count++) {
            sendText("GET /liv");
        }
        Socket stalled = sendText("GET /liv");
        Socket scrape = sendText("GET /metrics HTTP/1.1\r\n\r\n");

        assertThat(readResponse(sendText("GET /livez HTTP/1.1\r\n\r\n")))
                .startsWith("HTTP/1.1 200")
                .endsWith("live\n");

        // The probe did not wait for a timeout of these connections.
        stalled.getOutputStream().write("ez HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(readResponse(stalled)).endsWith("live\n");
        metricsText.complete("sample 1\n");
        assertThat(readResponse(scrape)).endsWith("sample 1\n");
        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"GET /readyz?verbose HTTP/1.0, 503", "POST /livez HTTP/1.1, 405", "GET / HTTP/1.1, 404", "text, 400"})
    void answersWithTheStatusCode(String requestLine, int expectedCode) throws IOException {
        assertThat(readResponse(sendText(requestLine + "\r\n\r\n"))).startsWith("HTTP/1.1 " + expectedCode);
    }

    @Test
    void failedScrapeIsAnErrorResponse() throws IOException {
        metricsText.completeExceptionally(new IllegalStateException("a gauge has failed"));

        assertThat(readResponse(sendText("GET /metrics HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 500");
    }

    private Socket sendText(String text) throws IOException {
        Socket socket = sockets.register(new Socket(address.host(), address.port()));
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static String readResponse(Socket socket) throws IOException {
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
