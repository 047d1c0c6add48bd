package org.nauset.lab.network;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.nauset.simulator.scenario.FaultClock;

/** Serves routes on a few worker threads. */
final class LinkEmulator {
    /** A chunk costs about 27 microseconds, so at 100,000 chunks per second each of six workers is half busy. */
    private static final int MAX_WORKER_COUNT = 6;

    private static final int PROCESSORS_PER_WORKER = 4;
    /** Every worker polls even when idle, so a few routes get few workers. */
    private static final int ROUTES_PER_WORKER = 500;

    private static final int MIN_WORKER_COUNT = 2;

    private final List<LinkWorker> workers = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    /** Returns once every route is listening. */
    LinkEmulator(List<Route> routes, FaultClock clock, long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        int workerCount = Math.min(
                Math.clamp(routes.size() / ROUTES_PER_WORKER, MIN_WORKER_COUNT, MAX_WORKER_COUNT),
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), PROCESSORS_PER_WORKER));
        for (int i = 0; i < workerCount; i++) {
            workers.add(new LinkWorker(clock, random.split()));
        }
        // The busy routes recur at regular intervals in the list, so a round-robin assignment could be uneven.
        for (Route route : routes) {
            workers.get(random.nextInt(workerCount)).addRoute(route);
        }
        workers.forEach(worker ->
                threads.add(Thread.ofPlatform().name("link-" + threads.size()).start(worker)));
    }

    /** Closes every socket and returns how late the deliveries were, in microseconds. */
    Histogram stopWorkers() throws InterruptedException {
        workers.forEach(LinkWorker::requestStop);
        Histogram latenessMicros = new Histogram(2);
        for (int i = 0; i < workers.size(); i++) {
            threads.get(i).join();
            latenessMicros.add(workers.get(i).getTimerLatenessMicros());
        }
        return latenessMicros;
    }
}
