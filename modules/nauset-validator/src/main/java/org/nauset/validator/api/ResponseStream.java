package org.nauset.validator.api;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.grpc.ApiError;

/** The responses of one call. Thread-safe; everything after the end of the call is ignored. */
final class ResponseStream<T> {
    private final ServerCallStreamObserver<T> observer;
    private final CallSession session = CallSession.getCurrent();
    private volatile boolean isClosed;

    /** Must be called while gRPC starts the call. */
    ResponseStream(StreamObserver<T> observer) {
        this.observer = (ServerCallStreamObserver<T>) observer;
        this.observer.setOnCancelHandler(() -> isClosed = true);
    }

    /** Only for flow-control settings and requests; responses go through this class. */
    ServerCallStreamObserver<T> getObserver() {
        return observer;
    }

    CallSession getSession() {
        return session;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** False while the transport holds more unsent bytes than its threshold. */
    boolean isReady() {
        return !isClosed && observer.isReady();
    }

    synchronized void sendMessage(T message) {
        if (!isClosed) {
            observer.onNext(message);
        }
    }

    /** Answers a unary call. */
    void sendOnlyMessage(T message) {
        sendMessage(message);
        completeCall();
    }

    synchronized void completeCall() {
        if (!isClosed) {
            isClosed = true;
            observer.onCompleted();
        }
    }

    synchronized void failCall(ApiError error) {
        if (!isClosed) {
            isClosed = true;
            session.recordRefusal(error);
            observer.onError(ApiErrors.toException(error));
        }
    }
}
