package org.nauset.pkcs11;

import org.jspecify.annotations.Nullable;

/** A lock that passes to another thread once {@link CallExecutor} has abandoned its holder. Thread-safe. */
final class CallLock {
    private static final long ABANDONMENT_POLL_MILLIS = 100;

    private @Nullable Thread holder;

    synchronized void acquireLock() throws InterruptedException {
        while (holder != null && !holder.isInterrupted()) {
            wait(ABANDONMENT_POLL_MILLIS);
        }
        holder = Thread.currentThread();
    }

    synchronized void releaseLock() {
        if (Thread.currentThread().equals(holder)) {
            holder = null;
            notifyAll();
        }
    }
}
