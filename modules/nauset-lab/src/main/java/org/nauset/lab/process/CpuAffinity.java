package org.nauset.lab.process;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Restricts running processes to some of the cores that this process may use. Needs Linux and taskset. */
public final class CpuAffinity {
    private static final String STATUS_FIELD = "Cpus_allowed_list:";

    /** taskset fails if a thread exits while it runs. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private CpuAffinity() {}

    /** Returns the first coreCount allowed cores, or all if there are fewer. */
    static List<Integer> listFirstCores(int coreCount) throws IOException {
        return listAllowedCores().stream().limit(coreCount).toList();
    }

    /** Returns the allowed cores after the first coreCount, or all if there are no further ones. */
    public static List<Integer> listRemainingCores(int coreCount) throws IOException {
        List<Integer> cores = listAllowedCores();
        return coreCount < cores.size() ? cores.subList(coreCount, cores.size()) : cores;
    }

    /** Applies to every thread, and later threads inherit it. */
    public static void pinProcess(Process process, List<Integer> cores) throws IOException, InterruptedException {
        ProcessBuilder taskset = new ProcessBuilder(
                        "taskset", "-a", "-p", "-c", Joiner.on(',').join(cores), Long.toString(process.pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        for (int attemptCount = 1; taskset.start().waitFor() != 0 && process.isAlive(); attemptCount++) {
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new IOException("command=" + taskset.command() + " failed");
            }
        }
    }

    /** @param coreList such as "0-3,8" */
    static List<Integer> parseCoreList(String coreList) {
        List<Integer> cores = new ArrayList<>();
        for (String range : Splitter.on(',').trimResults().split(coreList)) {
            List<String> bounds = Splitter.on('-').splitToList(range);
            IntStream.rangeClosed(Integer.parseInt(bounds.getFirst()), Integer.parseInt(bounds.getLast()))
                    .forEach(cores::add);
        }
        return cores;
    }

    private static List<Integer> listAllowedCores() throws IOException {
        return parseCoreList(Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(STATUS_FIELD))
                .findFirst()
                .orElseThrow()
                .substring(STATUS_FIELD.length()));
    }
}
