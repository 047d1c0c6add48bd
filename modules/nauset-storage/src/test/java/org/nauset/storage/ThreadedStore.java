package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.nauset.storage.disk.LocalDisk;

/** A store on the local disk with real threads. The caller's thread is the consensus thread. */
final class ThreadedStore implements AutoCloseable {
    private final List<ExecutorService> executors =
            Stream.generate(Executors::newSingleThreadExecutor).limit(5).toList();
    private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    private final AtomicReference<Throwable> fatalError = new AtomicReference<>();
    private final LogStore store;
    private long nowMillis;

    ThreadedStore(Path directory, StoreSettings settings) {
        store = LogStore.open(
                new LocalDisk(directory),
                settings,
                new StoreExecutors(
                        executors.get(0),
                        executors.get(1),
                        executors.get(2),
                        executors.get(3),
                        executors.get(4),
                        Runnable::run,
                        callbacks::add,
                        fatalError::set));
    }

    LogStore getStore() {
        return store;
    }

    /** Starts the maintenance, and runs callbacks until all earlier writes are durable. */
    void syncStore() throws InterruptedException {
        AtomicBoolean isDurable = new AtomicBoolean();
        nowMillis += 100;
        store.runMaintenance(nowMillis);
        store.requestSync(() -> isDurable.set(true));
        while (!isDurable.get()) {
            Runnable callback = callbacks.poll(60, TimeUnit.SECONDS);
            if (callback == null) {
                throw new AssertionError("no sync callback within 60 s", fatalError.get());
            }
            callback.run();
        }
    }

    @Override
    public void close() {
        store.close();
        executors.forEach(ExecutorService::close);
        assertThat(fatalError.get()).isNull();
    }
}
