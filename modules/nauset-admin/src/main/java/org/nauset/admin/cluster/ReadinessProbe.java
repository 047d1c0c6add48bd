package org.nauset.admin.cluster;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import org.nauset.protocol.file.NetworkAddress;

/** Queries a validator's /readyz endpoint. */
public final class ReadinessProbe {
    private static final int TIMEOUT_MILLIS = 2_000;

    private ReadinessProbe() {}

    /** Returns whether the validator answers that it accepts submissions. */
    public static boolean isReady(NetworkAddress metricsAddress) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create("http://" + metricsAddress + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
            try {
                connection.setConnectTimeout(TIMEOUT_MILLIS);
                connection.setReadTimeout(TIMEOUT_MILLIS);
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return false;
        }
    }
}
