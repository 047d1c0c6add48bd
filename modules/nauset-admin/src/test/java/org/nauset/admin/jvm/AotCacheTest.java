package org.nauset.admin.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AotCacheTest {
    private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));

    @TempDir
    Path directory;

    private List<Path> jars;

    @BeforeEach
    void createJars() throws IOException {
        jars = List.of(
                Files.writeString(directory.resolve("nauset-b.jar"), "first"),
                Files.writeString(directory.resolve("A 1.jar"), "second"));
    }

    @Test
    void changesTheFileNameWithTheSizeOrModificationTimeOfAJar() throws IOException {
        AotCache originalCache = locateCache();
        assertThat(locateCache()).isEqualTo(originalCache);

        Files.setLastModifiedTime(jars.getFirst(), FileTime.fromMillis(0));
        AotCache touchedCache = locateCache();
        Files.setLastModifiedTime(Files.writeString(jars.getFirst(), "longer content"), FileTime.fromMillis(0));

        assertThat(List.of(originalCache, touchedCache, locateCache())).doesNotHaveDuplicates();
    }

    @Test
    void addsJvmOptionsOnlyIfTheFileExists() throws IOException {
        AotCache cache = locateCache();
        assertThat(cache.createJvmOptions()).isEmpty();

        Files.setPosixFilePermissions(Files.createFile(cache.file()), PosixFilePermissions.fromString("rw-------"));

        assertThat(cache.createJvmOptions()).contains("-XX:AOTCache=" + cache.file());
    }

    @Test
    void changesTheFileNameWithTheContentOfAnOwnJar() throws IOException {
        AotCache originalCache = locateCache();
        FileTime modificationTime = Files.getLastModifiedTime(jars.getFirst());

        Files.setLastModifiedTime(Files.writeString(jars.getFirst(), "FIRST"), modificationTime);

        assertThat(locateCache()).isNotEqualTo(originalCache);
    }

    @ParameterizedTest
    @CsvSource({
        "rwxr-xr-x, rw-r--r--, true",
        "rwxrwxr-x, rw-------, false",
        "rwxr-xrwx, rw-------, false",
        "rwxr-xr-x, rw-rw-r--, false",
        "rwxr-xr-x, rw-r--rw-, false"
    })
    void ignoresACacheThatAnotherUserMayWrite(String directoryMode, String fileMode, boolean expectedUsable)
            throws IOException, InterruptedException {
        AotCache cache = locateCache();
        Files.setPosixFilePermissions(Files.createFile(cache.file()), PosixFilePermissions.fromString(fileMode));
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString(directoryMode));
        String script = "source ../../scripts/lib/java.sh; is_private \"$0\" && is_private \"${0%/*}\"";
        Process launcher = new ProcessBuilder("bash", "-c", script, cache.file().toString()).start();

        assertThat(cache.isUsable()).isEqualTo(expectedUsable);
        assertThat(launcher.waitFor() == 0).isEqualTo(expectedUsable);
    }

    @Test
    void computesTheSamePathAsTheLauncher() throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(
                "bash", "-c", "source ../../scripts/lib/java.sh; find_aot_cache \"$0\"", directory.toString());
        builder.environment().put("JAVA_HOME", JAVA_HOME.toString());
        builder.environment().put("NAUSET_AOT_CACHE_DIR", directory.toString());
        Process process = builder.redirectErrorStream(true).start();

        assertThat(process.getInputStream()).hasContent(locateCache().file().toString());
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void passesASortedClassPathFromTheLauncher() throws IOException, InterruptedException {
        List<Path> sortedJars = new ArrayList<>(jars);
        for (String name : List.of("z.jar", "a-b.jar", "Z.jar", "a.jar", "aa.jar")) {
            sortedJars.add(Files.createFile(directory.resolve(name)));
        }
        Collections.sort(sortedJars);
        Path mockJava = Files.createDirectory(directory.resolve("bin")).resolve("java");
        Files.writeString(mockJava, "#!/bin/sh\nprintenv CLASSPATH\n");
        Files.setPosixFilePermissions(mockJava, PosixFilePermissions.fromString("rwx------"));
        ProcessBuilder builder = new ProcessBuilder(
                "bash", "-c", "source ../../scripts/lib/java.sh; exec_java \"$0\" Main \"$0\"", directory.toString());
        builder.environment().put("JAVA_HOME", directory.toString());
        Process process = builder.start();

        assertThat(process.getInputStream()).hasContent(Joiner.on(':').join(sortedJars));
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void passesASortedClassPathToTheTrainingRun() {
        ProcessBuilder builder = ValidatorJvm.createTrainingProcessBuilder(
                directory.resolve("output.aot"), "Main", List.of(), directory.resolve("training.log"));

        assertThat(Splitter.on(':').splitToList(builder.environment().getOrDefault("CLASSPATH", "")))
                .hasSizeGreaterThan(1)
                .isSorted();
    }

    private AotCache locateCache() {
        return AotCache.createForJars(directory, JAVA_HOME, jars);
    }
}
