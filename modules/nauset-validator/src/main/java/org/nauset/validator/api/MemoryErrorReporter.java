package org.nauset.validator.api;

import com.google.common.base.Throwables;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/**
 * Stops the validator when an earlier handler runs out of direct memory. ExitOnOutOfMemoryError does not cover that, and gRPC
 * would only close this and every later connection.
 */
final class MemoryErrorReporter extends ChannelInboundHandlerAdapter {
    private final Consumer<Throwable> failureHandler;

    MemoryErrorReporter(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (Throwables.getRootCause(failure) instanceof OutOfMemoryError error) {
            failureHandler.accept(error);
        }
        context.fireExceptionCaught(failure);
    }
}
