package org.nauset.protocol.api;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/** Converts between {@link ApiError} and a gRPC status with trailers. */
public final class ApiErrors {
    public static final Metadata.Key<ApiError> TRAILER_KEY =
            Metadata.Key.of("nauset-error-bin", ProtoUtils.metadataMarshaller(ApiError.getDefaultInstance()));

    private ApiErrors() {}

    public static ApiError createError(ErrorCode code, String message) {
        return createError(code, message, 0);
    }

    public static ApiError createError(ErrorCode code, String message, int retryDelayMillis) {
        return ApiError.newBuilder()
                .setCode(code)
                .setMessage(message)
                .setRetryDelayMillis(retryDelayMillis)
                .build();
    }

    /** Whether the same request can succeed later or at another validator. */
    public static boolean isRetryable(ErrorCode code) {
        return switch (code) {
            case REVOKED, BAD_SIGNATURE, MALFORMED, FORBIDDEN, REGISTRY_FULL, WRONG_SESSION -> false;
            default -> true;
        };
    }

    public static Status toStatus(ApiError error) {
        Status status = switch (error.getCode()) {
            case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
            case OUT_OF_ORDER, BEYOND_WINDOW -> Status.ABORTED;
            case NOT_ENROLLED, BAD_SIGNATURE -> Status.UNAUTHENTICATED;
            case REVOKED, FORBIDDEN -> Status.PERMISSION_DENIED;
            case MALFORMED -> Status.INVALID_ARGUMENT;
            case NOT_FOUND -> Status.NOT_FOUND;
            case PRUNED -> Status.OUT_OF_RANGE;
            case REGISTRY_FULL, WRONG_SESSION -> Status.FAILED_PRECONDITION;
            case UNAVAILABLE, ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> Status.UNAVAILABLE;
        };
        return status.withDescription(error.getMessage());
    }

    public static Metadata toTrailers(ApiError error) {
        Metadata trailers = new Metadata();
        trailers.put(TRAILER_KEY, error);
        return trailers;
    }

    public static StatusRuntimeException toException(ApiError error) {
        return toStatus(error).asRuntimeException(toTrailers(error));
    }

    /** The error of an ended call. Without a valid trailer, as after a lost connection, the code is UNAVAILABLE. */
    public static ApiError readError(Status status, @Nullable Metadata trailers) {
        try {
            ApiError error = trailers == null ? null : trailers.get(TRAILER_KEY);
            if (error != null) {
                return error;
            }
        } catch (IllegalArgumentException exception) {
            return createError(ErrorCode.UNAVAILABLE, "the error trailer is malformed");
        }
        Throwable cause = status.getCause();
        String hint =
                status.getCode() == Status.Code.UNIMPLEMENTED ? "; this call needs a validator of a later release" : "";
        return createError(
                ErrorCode.UNAVAILABLE,
                "status=" + status.getCode() + ": " + (cause == null ? status.getDescription() : cause.getMessage())
                        + hint);
    }
}
