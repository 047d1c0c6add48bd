package org.nauset.http.gateway;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Blocker;
import org.eclipse.jetty.util.Callback;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableStatus.Phase;

/** Routes requests, and writes their replies. docs/http-gateway.md and openapi.json describe the paths. */
public final class GatewayHandler extends Handler.Abstract {
    private static final String TEXT_TYPE = "text/plain; charset=utf-8";
    private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final DurableGateway gateway;
    private final InstructionResource instructions;
    private final GatewayMetrics metrics;
    private final String openApiText;

    public GatewayHandler(DurableGateway gateway, BearerToken token) throws IOException {
        this.gateway = gateway;
        instructions = new InstructionResource(gateway, token);
        metrics = new GatewayMetrics(gateway);
        openApiText =
                Resources.toString(Resources.getResource(GatewayHandler.class, "openapi.json"), StandardCharsets.UTF_8);
    }

    /** Answers a request that the HTTP parser has rejected, or whose handler has thrown. */
    static boolean handleProtocolError(Request request, Response response, Callback callback) {
        String message = Objects.toString(
                request.getAttribute(ErrorHandler.ERROR_MESSAGE), HttpStatus.getMessage(response.getStatus()));
        if (request.getAttribute(ErrorHandler.ERROR_EXCEPTION) instanceof Throwable failure
                && failure.getCause() != null) {
            message += ": " + failure.getCause().getMessage();
        }
        sendReply(HttpReply.createError(response.getStatus(), message), response, callback);
        return true;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) throws InterruptedException {
        long startNanos = System.nanoTime();
        String path = request.getHttpURI().getPath();
        boolean isInstruction = path.startsWith(InstructionResource.PATH_PREFIX);
        List<String> methods = isInstruction ? InstructionResource.METHODS : List.of("GET", "HEAD");
        HttpReply reply;
        if (isInstruction) {
            reply = instructions.answerRequest(request);
            metrics.recordReply(reply.statusCode(), System.nanoTime() - startNanos);
        } else {
            reply = answerMonitoringRequest(path);
            if (reply.statusCode() != HttpStatus.NOT_FOUND_404 && !methods.contains(request.getMethod())) {
                reply = HttpReply.createError(
                        HttpStatus.METHOD_NOT_ALLOWED_405, "method=" + request.getMethod() + "; expected GET");
            }
        }
        if (reply.statusCode() == HttpStatus.METHOD_NOT_ALLOWED_405) {
            response.getHeaders().put(HttpHeader.ALLOW, String.join(", ", methods));
        }
        completeRequest(reply, request, response, callback);
        return true;
    }

    /**
     * Blocks until the rest of the body is discarded. A client that sends all of it before it reads would otherwise get a reset in
     * place of a refusal. Content.Source.consumeAll would use the request after a timeout has completed and recycled it.
     */
    static void completeRequest(HttpReply reply, Request request, Response response, Callback callback) {
        try (Blocker.Callback written = Blocker.callback()) {
            sendReply(reply, response, written);
            written.block();
            InputStream input = Request.asInputStream(request);
            if (input.read() >= 0) {
                input.transferTo(OutputStream.nullOutputStream());
            }
        } catch (IOException exception) {
            callback.failed(exception);
            return;
        }
        callback.succeeded();
    }

    private HttpReply answerMonitoringRequest(String path) {
        DurableStatus status = gateway.getStatus();
        return switch (path) {
            case "/livez" -> createProbeReply(status.phase() != Phase.CLOSED, status);
            case "/readyz" -> createProbeReply(status.phase() == Phase.ACTIVE, status);
            case "/metrics" -> HttpReply.createText(HttpStatus.OK_200, METRICS_TYPE, metrics.formatMetrics());
            case "/openapi.json" -> HttpReply.createText(HttpStatus.OK_200, "application/json", openApiText);
            default ->
                HttpReply.createError(
                        HttpStatus.NOT_FOUND_404,
                        "path=" + path
                                + "; expected /v1/instructions/{idempotency_key}, /livez, /readyz, /metrics or /openapi.json");
        };
    }

    private static HttpReply createProbeReply(boolean isHealthy, DurableStatus status) {
        return HttpReply.createText(
                isHealthy ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503,
                TEXT_TYPE,
                status.phase().name().toLowerCase(Locale.ROOT) + ": " + status.detail() + "\n");
    }

    private static void sendReply(HttpReply reply, Response response, Callback callback) {
        response.setStatus(reply.statusCode());
        HttpFields.Mutable headers = response.getHeaders();
        headers.put(HttpHeader.CONTENT_TYPE, reply.contentType());
        headers.put(HttpHeader.CACHE_CONTROL, "no-store");
        switch (reply.statusCode()) {
            case HttpStatus.UNAUTHORIZED_401 -> headers.put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
            case HttpStatus.TOO_MANY_REQUESTS_429, HttpStatus.SERVICE_UNAVAILABLE_503 ->
                headers.put(HttpHeader.RETRY_AFTER, 1);
            default -> {}
        }
        response.write(true, reply.body().toByteBuffer(), callback);
    }
}
