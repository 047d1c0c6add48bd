package org.nauset.http.server;

/** Ends a request with an error response. */
public final class HttpRefusalException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int statusCode;

    public HttpRefusalException(int statusCode, String message) {
        super(message, null, false, false);
        this.statusCode = statusCode;
    }

    public int getStatusCode() {
        return statusCode;
    }

    public HttpReply createReply() {
        return HttpReply.createError(statusCode, String.valueOf(getMessage()));
    }
}
