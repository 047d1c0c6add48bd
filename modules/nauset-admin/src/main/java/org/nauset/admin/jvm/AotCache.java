package org.nauset.admin.jvm;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * Locates the JVM's ahead-of-time cache of loaded classes and method profiles (journal/startup.md). The file name is a
 * fingerprint of the JDK and the jars, so a process never uses the classes of another build: JDK 25 itself does not
 * notice a changed jar. find_aot_cache in scripts/lib/java.sh computes the same path.
 */
public record AotCache(Path file) {
    public static final String FILE_SUFFIX = ".aot";

    private static final String DIRECTORY_VARIABLE = "NAUSET_AOT_CACHE_DIR";
    private static final int FINGERPRINT_LENGTH = 16;

    /** Returns nothing if the cache is disabled, or the class path has a directory, which the JVM does not support. */
    public static Optional<AotCache> findForThisJvm() {
        Path userCacheDirectory = Optional.ofNullable(Strings.emptyToNull(System.getenv("XDG_CACHE_HOME")))
                .map(Path::of)
                .orElse(Path.of(System.getenv().getOrDefault("HOME", System.getProperty("user.home")), ".cache"));
        String directory = System.getenv()
                .getOrDefault(
                        DIRECTORY_VARIABLE, userCacheDirectory.resolve("nauset").toString());
        List<Path> classPath = ValidatorJvm.getClassPath();
        return directory.isEmpty() || !classPath.stream().allMatch(Files::isRegularFile)
                ? Optional.empty()
                : Optional.of(createForJars(Path.of(directory), Path.of(System.getProperty("java.home")), classPath));
    }

    static AotCache createForJars(Path directory, Path javaHome, List<Path> jars) {
        Stream<Path> files = Stream.concat(Stream.of(javaHome.resolve("lib").resolve("modules")), jars.stream());
        // Reproducible builds give every version of a jar one modification time, and a small change can keep its size.
        Stream<Path> ownJars =
                jars.stream().filter(jar -> String.valueOf(jar.getFileName()).startsWith("nauset-"));
        String description = Stream.concat(files.map(AotCache::describeFile), ownJars.map(AotCache::describeContent))
                .sorted()
                .collect(Collectors.joining());
        Digest fingerprint =
                Digest.computeSha256(Bytes.EMPTY, Bytes.wrap(description.getBytes(StandardCharsets.UTF_8)));
        return new AotCache(
                directory.toAbsolutePath().resolve(fingerprint.toHex().substring(0, FINGERPRINT_LENGTH) + FILE_SUFFIX));
    }

    /** The cache holds code, so it is ignored if another user could change or replace it. */
    public boolean isUsable() {
        try {
            return isPrivate(file) && isPrivate(Objects.requireNonNull(file.getParent()));
        } catch (IOException e) {
            return false;
        }
    }

    /** True if this user owns path and no other user may write it. */
    public static boolean isPrivate(Path path) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(path, PosixFileAttributes.class);
        return attributes.owner().getName().equals(System.getProperty("user.name"))
                && !attributes.permissions().contains(PosixFilePermission.GROUP_WRITE)
                && !attributes.permissions().contains(PosixFilePermission.OTHERS_WRITE);
    }

    List<String> createJvmOptions() {
        return isUsable()
                ? Stream.concat(ValidatorJvm.readOptions("aot.options").stream(), Stream.of("-XX:AOTCache=" + file))
                        .toList()
                : List.of();
    }

    private static String describeContent(Path path) {
        try {
            return Digest.computeSha256(Bytes.EMPTY, Bytes.wrap(Files.readAllBytes(path)))
                            .toHex() + "\n";
        } catch (IOException e) {
            // As in describeFile.
            return path + "\n";
        }
    }

    private static String describeFile(Path path) {
        try {
            return path + " " + Files.size(path) + " "
                    + Files.getLastModifiedTime(path).to(TimeUnit.SECONDS) + "\n";
        } catch (IOException e) {
            // A build has removed the jar since this JVM opened it. No cache has the resulting name.
            return path + "\n";
        }
    }
}
