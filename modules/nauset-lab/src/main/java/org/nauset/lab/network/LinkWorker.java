package org.nauset.lab.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.nauset.simulator.scenario.FaultClock;

/**
 * One thread that serves some routes. It polls at a fixed interval instead of blocking in the selector: a sender then
 * never pays for a wake-up, and timers are finer than the selector's millisecond.
 */
final class LinkWorker implements Runnable {
    /** Data waits half an interval on average before it is read, and again after it is due; delays allow for both. */
    static final long POLL_INTERVAL_NANOS = 500_000;

    static final int MAX_CHUNK_SIZE_BYTES = 64 << 10;
    /** The kernel lowers this to its own limit. Thousands of gateways connect at once. */
    private static final int ACCEPT_BACKLOG = 8192;

    private record Timer(long dueNanos, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return Long.signum(dueNanos - other.dueNanos);
        }
    }

    private final Selector selector = Selector.open();
    private final ByteBuffer transferBuffer = ByteBuffer.allocateDirect(MAX_CHUNK_SIZE_BYTES);
    /** At most three timers per open connection and direction. */
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();

    private final Histogram timerLatenessMicros = new Histogram(2);
    private final SplittableRandom random;
    private final FaultClock clock;
    private double faultTimeSeconds = Double.NEGATIVE_INFINITY;
    private volatile boolean isStopped;

    LinkWorker(FaultClock clock, SplittableRandom random) throws IOException {
        this.clock = clock;
        this.random = random;
    }

    /** Starts listening. Call it before the thread starts. */
    void addRoute(Route route) throws IOException {
        ServerSocketChannel listener = ServerSocketChannel.open();
        listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, route);
        listener.bind(route.listenAddress(), ACCEPT_BACKLOG);
    }

    @Override
    public void run() {
        try (selector) {
            while (!isStopped) {
                long startNanos = System.nanoTime();
                faultTimeSeconds = clock.getFaultTimeSeconds();
                selector.selectNow(this::handleReadyKey);
                runDueTimers();
                LockSupport.parkNanos(startNanos + POLL_INTERVAL_NANOS - System.nanoTime());
            }
            for (SelectionKey key : selector.keys()) {
                key.channel().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void requestStop() {
        isStopped = true;
    }

    /** Returns how late each timer ran. Call it after the thread has ended. */
    Histogram getTimerLatenessMicros() {
        return timerLatenessMicros;
    }

    void scheduleAction(long dueNanos, Runnable action) {
        timers.add(new Timer(dueNanos, action));
    }

    Selector getSelector() {
        return selector;
    }

    ByteBuffer getEmptyBuffer() {
        return transferBuffer.clear();
    }

    boolean isBlocked(LinkModel model) {
        return model.isBlocked(faultTimeSeconds);
    }

    long sampleDelayNanos(LinkModel model, int sizeBytes) {
        return model.sampleDelayNanos(sizeBytes, faultTimeSeconds, random) - POLL_INTERVAL_NANOS;
    }

    private void handleReadyKey(SelectionKey key) {
        if (key.attachment() instanceof LinkEndpoint endpoint) {
            endpoint.handleReadyOperations();
            return;
        }
        // A failure here means that descriptors are exhausted, which would falsify the run: it stops the emulator.
        try {
            SocketChannel channel;
            while ((channel = ((ServerSocketChannel) key.channel()).accept()) != null) {
                LinkEndpoint.openLink(this, (Route) key.attachment(), channel);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runDueTimers() {
        long nowNanos = System.nanoTime();
        while (!timers.isEmpty() && timers.element().dueNanos() - nowNanos <= 0) {
            Timer timer = timers.remove();
            timerLatenessMicros.recordValue((System.nanoTime() - timer.dueNanos()) / 1000);
            timer.action().run();
        }
    }
}
