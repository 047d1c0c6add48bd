package org.nauset.http.gateway;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.eclipse.jetty.http.HttpStatus;
import org.nauset.http.server.HttpRefusalException;

/**
 * The memory of all request bodies. A body reserves its whole length, so that some of many concurrent ones complete. One that
 * arrives too slowly loses its reservation when another needs it. Thread-safe.
 */
final class BodyBudget {
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** After GRACE_NANOS, a body must arrive at a rate that completes it within this time. */
    private static final long TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LongSupplier nanoClock;
    private final NavigableSet<Reservation> incompleteBodies =
            new TreeSet<>(Comparator.<Reservation>comparingLong(reservation -> reservation.dueNanos)
                    .thenComparingLong(reservation -> reservation.id));

    private long freeBytes;
    private long reservationCount;

    BodyBudget(long capacityBytes, LongSupplier nanoClock) {
        freeBytes = capacityBytes;
        this.nanoClock = nanoClock;
    }

    /** @param evictionHandler drops the received bytes, on any thread and under the budget's lock */
    Reservation createReservation(Runnable evictionHandler) {
        return new Reservation(evictionHandler);
    }

    final class Reservation {
        private final Runnable evictionHandler;
        private long id;
        private long startNanos;
        private long dueNanos;
        private int reservedBytes;
        private boolean isEvicted;

        private Reservation(Runnable evictionHandler) {
            this.evictionHandler = evictionHandler;
        }

        /** Call for each chunk. Throws an HttpRefusalException if the body has no memory for sizeBytes. */
        void reserveBytes(int receivedBytes, int sizeBytes) {
            synchronized (BodyBudget.this) {
                endTransfer();
                long nowNanos = nanoClock.getAsLong();
                while (freeBytes < sizeBytes - reservedBytes) {
                    if (incompleteBodies.isEmpty() || incompleteBodies.first().dueNanos > nowNanos) {
                        throw new HttpRefusalException(
                                HttpStatus.TOO_MANY_REQUESTS_429,
                                "the bodies of other requests leave no memory for size_bytes=" + sizeBytes);
                    }
                    incompleteBodies.first().evictBody();
                }
                freeBytes -= sizeBytes - reservedBytes;
                reservedBytes = sizeBytes;
                if (id == 0) {
                    id = ++reservationCount;
                    startNanos = nowNanos;
                }
                dueNanos = startNanos + GRACE_NANOS + TRANSFER_NANOS * receivedBytes / Math.max(1, sizeBytes);
                incompleteBodies.add(this);
            }
        }

        /** Keeps the bytes until {@link #releaseBytes}. Throws an HttpRefusalException if the body has lost them. */
        void endTransfer() {
            synchronized (BodyBudget.this) {
                incompleteBodies.remove(this);
                if (isEvicted) {
                    throw new HttpRefusalException(
                            HttpStatus.TOO_MANY_REQUESTS_429,
                            "the body arrived too slowly while other requests needed its memory");
                }
            }
        }

        void releaseBytes() {
            synchronized (BodyBudget.this) {
                incompleteBodies.remove(this);
                freeBytes += reservedBytes;
                reservedBytes = 0;
            }
        }

        private void evictBody() {
            isEvicted = true;
            releaseBytes();
            evictionHandler.run();
        }
    }
}
