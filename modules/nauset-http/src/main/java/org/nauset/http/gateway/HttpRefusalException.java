package org.nauset.http.gateway;

/** Ends a request with an error response. */
final class HttpRefusalException extends Exception {
    private static final long serialVersionUID = 1L;

    private final int statusCode;

    HttpRefusalException(int statusCode, String message) {
        super(message, null, false, false);
        this.statusCode = statusCode;
    }

    HttpReply createReply() {
        return HttpReply.createError(statusCode, String.valueOf(getMessage()));
    }
}
