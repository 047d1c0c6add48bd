package org.nauset.cli.aot;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.nauset.admin.CommandException;
import org.nauset.admin.jvm.AotCache;
import picocli.CommandLine.Command;

/** {@code nauset aot-cache}. */
@Command(
        name = "aot-cache",
        description = "Creates the JVM's ahead-of-time cache, which shortens every later start, and prints its path.")
public final class AotCacheCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
        AotCache cache = AotCache.findForThisJvm()
                .orElseThrow(() -> new CommandException(
                        "the AOT cache needs a non-empty NAUSET_AOT_CACHE_DIR and a class path of jars"));
        AotCacheWriter.createIfMissing(cache);
        System.out.println(cache.file());
        return 0;
    }
}
