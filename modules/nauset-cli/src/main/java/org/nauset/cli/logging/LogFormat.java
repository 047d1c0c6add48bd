package org.nauset.cli.logging;

import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Applies NAUSET_LOG_FORMAT to this process. */
public final class LogFormat {
    public static final String VARIABLE = "NAUSET_LOG_FORMAT";

    private static volatile boolean isJson;

    private LogFormat() {}

    /** Must precede the first use of a logger. Returns false, and changes nothing, unless name is absent, text or json. */
    public static boolean trySelectFormat(@Nullable String name) {
        if ("json".equals(name)) {
            isJson = true;
            System.setProperty("logback.configurationFile", "logback-json.xml");
            System.setErr(new PrintStream(new JsonLineStream(), false, StandardCharsets.UTF_8));
            return true;
        }
        return name == null || name.isEmpty() || name.equals("text");
    }

    /** Prints the reason of a non-zero exit code, whatever the log level. */
    public static void printError(String line) {
        if (isJson) {
            JsonLog.writePlainLine("ERROR", line);
        } else {
            System.err.println(line);
        }
    }
}
