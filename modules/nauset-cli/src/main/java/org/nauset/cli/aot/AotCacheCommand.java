package org.nauset.cli.aot;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.nauset.admin.CommandException;
import org.nauset.admin.jvm.AotCache;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code nauset aot-cache}. */
@Command(
        name = "aot-cache",
        description = "Creates the JVM's ahead-of-time cache, which shortens every later start, and prints its path.",
        footer = {
            "%nA cache belongs to one JDK and one set of jars, so each upgrade needs a new one. A"
                    + " validator that starts without a cache creates one in the background, for its next start.",
            "%nThe training takes a few minutes of CPU time at the lowest priority. It runs a temporary"
                    + " cluster on free loopback ports, and writes training.log to the cache directory. A missing,"
                    + " damaged or incompatible cache only makes a start slower. Delete a damaged one to have it"
                    + " created again."
        })
public final class AotCacheCommand implements Callable<Integer> {
    @Option(
            names = "--background",
            description = "Fails instead of waiting for another training run. The launcher sets it.")
    boolean isBackground;

    @Override
    public Integer call() throws IOException, InterruptedException {
        AotCache cache = AotCache.findForThisJvm()
                .orElseThrow(() -> new CommandException(
                        "the AOT cache needs a non-empty NAUSET_AOT_CACHE_DIR and a class path of jars"));
        AotCacheWriter.createIfMissing(cache, !isBackground);
        System.out.println(cache.file());
        return 0;
    }
}
