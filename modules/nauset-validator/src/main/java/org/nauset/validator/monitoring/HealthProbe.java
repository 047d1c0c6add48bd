package org.nauset.validator.monitoring;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.NetworkAddress;

/** Queries a health check of a {@link MonitoringServer}. */
public final class HealthProbe {
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final int MAX_DETAIL_BYTES = 1024;

    private HealthProbe() {}

    public static boolean isReady(NetworkAddress metricsAddress) {
        MonitoringServer.Health health = requestHealth(metricsAddress, "/readyz");
        return health != null && health.isHealthy();
    }

    /** Returns null if nothing answers. */
    public static MonitoringServer.@Nullable Health requestHealth(NetworkAddress metricsAddress, String path) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create("http://" + metricsAddress + path).toURL().openConnection(Proxy.NO_PROXY);
            try {
                connection.setConnectTimeout(TIMEOUT_MILLIS);
                connection.setReadTimeout(TIMEOUT_MILLIS);
                boolean isHealthy = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
                InputStream body = isHealthy ? connection.getInputStream() : connection.getErrorStream();
                byte[] detail = body == null ? new byte[0] : body.readNBytes(MAX_DETAIL_BYTES);
                return new MonitoringServer.Health(isHealthy, new String(detail, StandardCharsets.UTF_8).strip());
            } finally {
                connection.disconnect();
            }
        } catch (IOException exception) {
            return null;
        }
    }
}
