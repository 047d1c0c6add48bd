package org.nauset.http.server;

import com.google.common.primitives.Longs;
import java.util.List;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** The query of one request. An unknown, repeated or invalid parameter is refused with status 400. */
public final class QueryParameters {
    public static final int MAX_WAIT_SECONDS = 60;

    private final Request request;
    private final Fields fields;

    public QueryParameters(Request request, List<String> expectedNames) {
        this.request = request;
        try {
            fields = Request.extractQueryParameters(request);
        } catch (IllegalArgumentException | IllegalStateException exception) {
            throw new HttpRefusalException(
                    HttpStatus.BAD_REQUEST_400, "the query is invalid; expected percent-encoded UTF-8");
        }
        for (Fields.Field parameter : fields) {
            if (!expectedNames.contains(parameter.getName()) || parameter.hasMultipleValues()) {
                throw new HttpRefusalException(
                        HttpStatus.BAD_REQUEST_400,
                        "the query parameter " + parameter.getName() + " is unknown or repeated; expected "
                                + expectedNames);
            }
        }
    }

    public @Nullable String getValue(String name) {
        return fields.getValue(name);
    }

    /** @param defaultValue null if the parameter is required */
    public long parseInteger(String name, @Nullable Long defaultValue, long minValue, long maxValue) {
        String text = getValue(name);
        Long value = text == null ? defaultValue : Longs.tryParse(text);
        if (value == null || value < minValue || value > maxValue) {
            throw new HttpRefusalException(
                    HttpStatus.BAD_REQUEST_400,
                    (text == null ? name + " is missing" : name + "=" + text) + "; expected an integer from " + minValue
                            + " to " + maxValue);
        }
        return value;
    }

    /** The parameter wait_seconds, or 0 if the request is {@link HttpServer#isCrowded crowded}. */
    public int parseWaitSeconds(int defaultSeconds) {
        int waitSeconds = (int) parseInteger("wait_seconds", (long) defaultSeconds, 0, MAX_WAIT_SECONDS);
        return HttpServer.isCrowded(request) ? 0 : waitSeconds;
    }
}
