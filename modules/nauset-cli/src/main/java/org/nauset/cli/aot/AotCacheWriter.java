package org.nauset.cli.aot;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.nauset.admin.CommandException;
import org.nauset.admin.jvm.AotCache;
import org.nauset.admin.jvm.ValidatorJvm;
import org.nauset.protocol.file.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link TrainingRun} in a JVM that records an {@link AotCache}, and installs the file atomically. */
public final class AotCacheWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(AotCacheWriter.class);

    /** A file has about 80 MB. Four allow for an upgrade, its rollback and two other installations. */
    private static final int MAX_FILE_COUNT = 4;

    /** The training takes about 20 s of CPU time, but gets only idle time on a loaded machine. */
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private AotCacheWriter() {}

    /** For a caller that is about to start validators, which also run without a cache. */
    public static void createIfPossible() {
        try {
            Optional<AotCache> cache = AotCache.findForThisJvm();
            if (cache.isPresent() && !cache.get().isUsable()) {
                LOGGER.info("creating the AOT cache file={}", cache.get().file());
                createIfMissing(cache.get(), /* waitsForLock= */ true);
            }
        } catch (IOException | CommandException e) {
            LOGGER.info("validators start without an AOT cache: {}", e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns when the cache is usable. Concurrent processes wait for one training run, or fail unless waitsForLock is true. */
    static void createIfMissing(AotCache cache, boolean waitsForLock) throws IOException, InterruptedException {
        if (cache.isUsable()) {
            return;
        }
        Path directory = Files.createDirectories(
                Objects.requireNonNull(cache.file().getParent()),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!AotCache.isPrivate(directory)) {
            throw new CommandException(
                    "another user owns or may write the AOT cache directory=%s; expected a private one"
                            .formatted(directory));
        }
        try (FileChannel lockChannel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if ((waitsForLock ? lockChannel.lock() : lockChannel.tryLock()) == null) {
                throw new CommandException("another process is creating a cache in directory=" + directory);
            }
            if (!cache.isUsable()) {
                writeCache(cache.file(), directory);
                deleteOldestFiles(directory);
            }
        }
    }

    private static void writeCache(Path cacheFile, Path directory) throws IOException, InterruptedException {
        Path workDirectory = directory.resolve("training");
        Path outputFile = workDirectory.resolve("output" + AotCache.FILE_SUFFIX);
        Path logFile = directory.resolve("training.log");
        // An interrupted training run leaves its files.
        deleteDirectory(workDirectory);
        Files.deleteIfExists(logFile);
        Files.createDirectory(workDirectory);
        Process process = ValidatorJvm.createTrainingProcessBuilder(
                        outputFile, TrainingRun.class.getName(), List.of(workDirectory.toString()), logFile)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> killProcessTree(process)));
        try {
            if (!process.waitFor(TIMEOUT) || process.exitValue() != 0 || !Files.exists(outputFile)) {
                throw new CommandException("the training run for the AOT cache failed; see " + logFile);
            }
            if (!AotCache.findForThisJvm().equals(Optional.of(new AotCache(cacheFile)))) {
                throw new CommandException("the jars changed during the training run for file=" + cacheFile);
            }
            Files.setPosixFilePermissions(outputFile, PosixFilePermissions.fromString("rw-------"));
            DurableFiles.moveFile(outputFile, cacheFile);
        } finally {
            killProcessTree(process);
            deleteDirectory(workDirectory);
        }
    }

    /** The JVM assembles the cache in a child process. */
    private static void killProcessTree(Process process) {
        if (process.isAlive()) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().onExit().join();
        }
    }

    private static void deleteOldestFiles(Path directory) throws IOException {
        List<Path> oldestFiles = MoreFiles.listFiles(directory).stream()
                .filter(path -> path.toString().endsWith(AotCache.FILE_SUFFIX))
                .sorted(Comparator.comparingLong(path -> -path.toFile().lastModified()))
                .skip(MAX_FILE_COUNT)
                .toList();
        for (Path file : oldestFiles) {
            Files.deleteIfExists(file);
        }
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
