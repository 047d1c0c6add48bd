package org.nauset.http.server;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/** Reads the rest of a body without blocking. Unlike Content.Source.consumeAll, it never uses the request after its result. */
public final class BodyReader implements Runnable {
    private final Request request;
    private final Consumer<ByteBuffer> handler;
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    private BodyReader(Request request, Consumer<ByteBuffer> handler) {
        this.request = request;
        this.handler = handler;
    }

    /**
     * The result fails with the handler's exception or the connection's, which is a TimeoutException for a stalled body.
     *
     * @param handler its argument is valid only during the call
     */
    public static CompletableFuture<Void> readBody(Request request, Consumer<ByteBuffer> handler) {
        BodyReader reader = new BodyReader(request, handler);
        reader.run();
        return reader.result;
    }

    @Override
    public void run() {
        for (Content.Chunk chunk = request.read(); chunk != null; chunk = request.read()) {
            Throwable failure = Content.Chunk.isFailure(chunk) ? chunk.getFailure() : handleChunk(chunk);
            if (failure != null) {
                result.completeExceptionally(failure);
                return;
            } else if (chunk.isLast()) {
                result.complete(null);
                return;
            }
        }
        request.demand(this);
    }

    private @Nullable Throwable handleChunk(Content.Chunk chunk) {
        try {
            handler.accept(chunk.getByteBuffer());
            return null;
        } catch (RuntimeException failure) {
            return failure;
        } finally {
            chunk.release();
        }
    }
}
