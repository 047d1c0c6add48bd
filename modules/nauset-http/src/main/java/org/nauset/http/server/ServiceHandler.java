package org.nauset.http.server;

import com.google.common.io.Resources;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.nauset.metrics.MetricRegistry;

/** Routes and authenticates a service's requests, answers its monitoring paths, and writes the replies. */
public final class ServiceHandler extends Handler.Abstract.NonBlocking {
    private static final List<String> MONITORING_METHODS = List.of("GET", "HEAD");
    private static final String TOKEN_ATTRIBUTE = "nauset.token";
    private static final String TEXT_TYPE = "text/plain; charset=utf-8";
    private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";
    private static final double[] BUCKET_MILLIS = {
        5, 25, 100, 200, 300, 400, 500, 750, 1000, 1500, 2000, 3000, 5000, 10_000
    };

    private final HttpService service;
    private final BearerToken token;
    private final MetricRegistry registry = new MetricRegistry();
    private final Map<Integer, Timer> timersByStatusCode = new ConcurrentHashMap<>();
    private final String openApiText;

    public ServiceHandler(HttpService service, BearerToken token) throws IOException {
        this.service = service;
        this.token = token;
        service.registerMetrics(registry);
        openApiText =
                Resources.toString(Resources.getResource(service.getClass(), "openapi.json"), StandardCharsets.UTF_8);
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
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles the failure.
    public boolean handle(Request request, Response response, Callback callback) {
        long startNanos = System.nanoTime();
        HttpService.Route route = service.findRoute(request.getHttpURI().getPath());
        CompletableFuture<HttpReply> answer = route == null
                ? CompletableFuture.supplyAsync(() -> answerMonitoringRequest(request), Thread::startVirtualThread)
                : answerServiceRequest(route, request);
        answer.whenComplete((result, failure) -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            HttpReply reply = cause instanceof HttpRefusalException refusal ? refusal.createReply() : result;
            if (reply == null) {
                callback.failed(cause);
                return;
            }
            if (route != null) {
                recordReply(reply.statusCode(), System.nanoTime() - startNanos);
            }
            if (reply.statusCode() == HttpStatus.METHOD_NOT_ALLOWED_405) {
                response.getHeaders()
                        .put(HttpHeader.ALLOW, String.join(", ", route == null ? MONITORING_METHODS : route.methods()));
            }
            completeRequest(reply, request, response, callback);
        });
        return true;
    }

    /** Discards the rest of the body. A client that sends all of it before it reads would otherwise get a reset in place of a refusal. */
    static void completeRequest(HttpReply reply, Request request, Response response, Callback callback) {
        Runnable discardBody = () -> callback.completeWith(BodyReader.readBody(request, content -> {}));
        sendReply(reply, response, Callback.from(InvocationType.NON_BLOCKING, discardBody, callback::failed));
    }

    /**
     * A request can outlast its credentials, so a resource calls this again before the request takes effect.
     *
     * @throws HttpRefusalException with status 401 if the token or the client certificate is not accepted now
     */
    public static void checkCredentials(Request request) {
        String certificateRefusal = HttpServer.findCertificateRefusal(request);
        if (certificateRefusal != null) {
            throw new HttpRefusalException(HttpStatus.UNAUTHORIZED_401, certificateRefusal);
        }
        if (!(request.getAttribute(TOKEN_ATTRIBUTE) instanceof BearerToken token
                && token.matchesHeader(request.getHeaders().get(HttpHeader.AUTHORIZATION)))) {
            throw new HttpRefusalException(
                    HttpStatus.UNAUTHORIZED_401,
                    "expected the header Authorization: Bearer, with a line of the token file in the state directory");
        }
    }

    private CompletableFuture<HttpReply> answerServiceRequest(HttpService.Route route, Request request) {
        request.setAttribute(TOKEN_ATTRIBUTE, token);
        try {
            checkCredentials(request);
            CallerEndPoint.getEndPoint(request).markAuthenticated();
            if (!route.methods().contains(request.getMethod())) {
                return CompletableFuture.completedFuture(createMethodError(request, route.methods()));
            }
            return route.resource().answerRequest(request).thenApply(reply -> {
                // Any other method has taken effect by now, which status 401 would deny.
                if (HttpMethod.GET.is(request.getMethod())) {
                    checkCredentials(request);
                }
                return reply;
            });
        } catch (HttpRefusalException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private HttpReply answerMonitoringRequest(Request request) {
        HttpReply reply = createMonitoringReply(request.getHttpURI().getPath());
        return reply.statusCode() == HttpStatus.NOT_FOUND_404 || MONITORING_METHODS.contains(request.getMethod())
                ? reply
                : createMethodError(request, MONITORING_METHODS);
    }

    private HttpReply createMonitoringReply(String path) {
        HttpService.Health health = service.getHealth();
        return switch (path) {
            case "/livez" -> createProbeReply(health.isLive(), health.detail());
            case "/readyz" -> createProbeReply(health.isReady(), health.detail());
            case "/metrics" -> HttpReply.createText(HttpStatus.OK_200, METRICS_TYPE, registry.formatMetrics());
            case "/openapi.json" -> HttpReply.createText(HttpStatus.OK_200, "application/json", openApiText);
            default ->
                HttpReply.createError(
                        HttpStatus.NOT_FOUND_404,
                        "path=" + path + "; expected " + String.join(", ", service.listPathTemplates())
                                + ", /livez, /readyz, /metrics or /openapi.json");
        };
    }

    private void recordReply(int statusCode, long durationNanos) {
        timersByStatusCode
                .computeIfAbsent(
                        statusCode,
                        code -> registry.addHistogram(
                                service.getName() + "_request_duration",
                                "From a request that needs the token to its response.",
                                List.of("code", code.toString()),
                                BUCKET_MILLIS))
                .record(durationNanos, TimeUnit.NANOSECONDS);
    }

    private static HttpReply createMethodError(Request request, List<String> methods) {
        return HttpReply.createError(
                HttpStatus.METHOD_NOT_ALLOWED_405, "method=" + request.getMethod() + "; expected one of " + methods);
    }

    private static HttpReply createProbeReply(boolean isHealthy, String detail) {
        return HttpReply.createText(
                isHealthy ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503, TEXT_TYPE, detail + "\n");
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
