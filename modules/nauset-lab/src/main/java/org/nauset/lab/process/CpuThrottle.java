package org.nauset.lab.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;

/** Stops a process for a part of each period, as a hypervisor does that gives its cores to other guests. Needs no privileges. */
final class CpuThrottle {
    private static final double PERIOD_SECONDS = 0.04;

    /** A read that times out has an exit code above 128. The end of standard input ends the loop, with the process running. */
    private static final String SCRIPT = """
            while kill -s STOP "$0"; do
              read -r -t "$1"
              kill -s CONT "$0"
              read -r -t "$2" || (($? > 128)) || break
            done
            """;

    private final Process shell;

    /** @param runningFraction above 0 and below 1 */
    CpuThrottle(Process process, double runningFraction) throws IOException {
        shell = new ProcessBuilder(
                        "bash",
                        "-c",
                        SCRIPT,
                        Long.toString(process.pid()),
                        formatSeconds(PERIOD_SECONDS * (1 - runningFraction)),
                        formatSeconds(PERIOD_SECONDS * runningFraction))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** The process is running when this returns. */
    void stopThrottling() {
        try {
            shell.getOutputStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        shell.onExit().join();
    }

    /** A timeout of 0 would only poll. */
    private static String formatSeconds(double seconds) {
        return String.format(Locale.ROOT, "%.4f", Math.max(0.0001, seconds));
    }
}
