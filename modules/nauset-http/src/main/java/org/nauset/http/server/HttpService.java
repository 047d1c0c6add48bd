package org.nauset.http.server;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import org.nauset.metrics.MetricRegistry;

/** The part of a service that differs from the others. Thread-safe. Its package has the resource openapi.json. */
public interface HttpService {
    /** Answers the requests for one path. */
    @FunctionalInterface
    interface Resource {
        /** The request has a valid token and method. This must not block. An HttpRefusalException may be thrown, or fail the result. */
        CompletableFuture<HttpReply> answerRequest(Request request);
    }

    record Route(List<String> methods, Resource resource) {}

    record Health(boolean isLive, boolean isReady, String detail) {}

    /** The prefix of the service's metric names. */
    String getName();

    /** For the error message of an unknown path. */
    List<String> listPathTemplates();

    @Nullable
    Route findRoute(String path);

    Health getHealth();

    void registerMetrics(MetricRegistry registry);
}
