package org.nauset.client.concurrent;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ThreadFactory;

/** Detects a blocking call on one of the library's own threads, which would wait for that same thread. */
public final class CallbackGuard {
    private static final class LibraryThread extends FastThreadLocalThread {
        LibraryThread(Runnable task, String name) {
            super(task, name);
        }
    }

    private CallbackGuard() {}

    /** @throws IllegalStateException if the caller is a receipt listener or a dependent of one of the library's futures */
    public static void checkMayBlock(String operation) {
        if (!mayBlock()) {
            throw new IllegalStateException(operation + " blocks, and would deadlock in a callback on thread="
                    + Thread.currentThread().getName() + "; call it from an application thread");
        }
    }

    /** False in a receipt listener, and in a dependent of one of the library's futures. */
    public static boolean mayBlock() {
        return !(Thread.currentThread() instanceof LibraryThread);
    }

    /** The threads are daemons. */
    public static ThreadFactory createThreadFactory(String poolName) {
        return new DefaultThreadFactory(poolName, true) {
            @Override
            protected Thread newThread(Runnable task, String name) {
                return new LibraryThread(task, name);
            }
        };
    }
}
