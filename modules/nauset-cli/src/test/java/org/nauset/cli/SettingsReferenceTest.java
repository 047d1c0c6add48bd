package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.client.ClientConfig;
import org.nauset.observer.ObserverConfig;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.Setting;
import org.nauset.validator.config.NetworkConfig;
import org.nauset.validator.config.StorageConfig;
import org.nauset.validator.config.ThreadCounts;
import org.nauset.validator.config.ValidatorConfig;

class SettingsReferenceTest {
    /** A key as the first argument of a getter of ConfigFile, as the argument after the file, or as a constant. */
    private static final Pattern KEY_USE =
            Pattern.compile("(?:\\b(?:config|file)(?:\\.get\\w+\\(|\\.hasKey\\(|,)|_KEY =)\\s*\"([a-z_]+)\"");

    private static final Pattern CONSTANT_DEFAULT = Pattern.compile("(true|false)|([\\d,]+)( MiB| GiB)?");

    @Test
    void pageMatchesTheAnnotations() throws Exception {
        Object[] tables =
                listTypes().stream().map(SettingsReferenceTest::formatTable).toArray();
        ReferencePages.assertPageIsCurrent("settings.md", "Settings", formatPage(tables));
    }

    @Test
    void annotationsNameTheKeysThatTheCodeReads() throws Exception {
        Set<String> usedKeys = new HashSet<>();
        for (String module : List.of("protocol", "client", "s3", "validator", "observer")) {
            try (Stream<Path> files = Files.walk(Path.of("../nauset-" + module, "src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    String source = Files.readString(file);
                    if (source.contains(ConfigFile.class.getName())) {
                        KEY_USE.matcher(source).results().forEach(use -> usedKeys.add(use.group(1)));
                    }
                }
            }
        }
        // These belong to archive_credentials_file.
        usedKeys.removeAll(Set.of("access_key_id", "secret_access_key"));

        assertThat(listSettings(listTypes().toArray(Class<?>[]::new))
                        .map(setting -> setting.key().replace(".<index>", "")))
                .hasSameElementsAs(usedKeys);
    }

    @Test
    void constantDefaultsAreTheActualOnes(@TempDir Path directory) throws IOException {
        List<ValidatorAddresses> addresses =
                ValidatorAddresses.assignAddresses(4, List.of(ValidatorAddresses.LOOPBACK_HOST), 7100);
        TestClusterWriter.writeCluster(TestClusterOptions.createDefaults(directory, addresses, 1), List.of());
        ClusterLayout layout = new ClusterLayout(directory);
        prependText(layout.getValidatorConfigFile(0), "archive_directory = \"archive\"\n");

        assertDefaults(
                layout.getValidatorConfigFile(0),
                ValidatorConfig::read,
                listSettings(ValidatorConfig.class, NetworkConfig.class, StorageConfig.class));
        assertDefaults(layout.getGatewayConfigFile(0), ClientConfig::read, listSettings(ClientConfig.class));
    }

    private static void assertDefaults(Path file, Function<Path, Object> reader, Stream<Setting> settings)
            throws IOException {
        Object implicitConfig = reader.apply(file);
        String assignments =
                settings.map(SettingsReferenceTest::formatAssignment).collect(Collectors.joining());
        assertThat(assignments).isNotEmpty();
        prependText(file, assignments);
        assertThat(reader.apply(file))
                .usingRecursiveComparison()
                .ignoringFields("credentials")
                .isEqualTo(implicitConfig);
    }

    /** Returns the empty string unless the default is a constant. */
    private static String formatAssignment(Setting setting) {
        Matcher value = CONSTANT_DEFAULT.matcher(setting.defaultValue());
        if (!value.matches()) {
            return "";
        }
        int shift = value.group(3) == null ? 0 : value.group(3).equals(" MiB") ? 20 : 30;
        return "%s = %s\n"
                .formatted(
                        setting.key(),
                        value.group(1) != null
                                ? value.group(1)
                                : Long.parseLong(value.group(2).replace(",", "")) << shift);
    }

    private static void prependText(Path file, String text) throws IOException {
        Files.writeString(file, text + Files.readString(file));
    }

    /** In the order of the page's tables. */
    private static List<Class<?>> listTypes() throws ClassNotFoundException {
        return List.of(
                ValidatorConfig.class,
                Class.forName("org.nauset.validator.config.CredentialFiles"),
                NetworkConfig.class,
                StorageConfig.class,
                ThreadCounts.class,
                ClientConfig.class,
                ObserverConfig.class);
    }

    private static Stream<Setting> listSettings(Class<?>... types) {
        return Arrays.stream(types).flatMap(type -> Arrays.stream(type.getAnnotationsByType(Setting.class)));
    }

    private static String formatTable(Class<?> type) {
        return listSettings(type)
                .map(setting ->
                        "|`%s`|%s|%s|\n".formatted(setting.key(), setting.defaultValue(), setting.description()))
                .collect(Collectors.joining("", "|Key|Default|Meaning|\n|---|---|---|\n", ""));
    }

    private static String formatPage(Object... tables) {
        return """
                Every configuration is one TOML file, which is read at the start. Relative paths begin at the file's directory, and
                sizes are integers in bytes. An unknown key or a value out of range is an error that names it.

                ## Validator

                No setting of `validator.toml` changes what a block contains, so validators may differ. n is the validator count.

                %s
                ### Keys

                %s
                ### Network

                %s
                ### Storage

                %s
                ### Threads

                p is the number of processors that the JVM sees.

                %s
                ## Client

                These are the settings of `gateway.toml`, `reader.toml` and `member.toml`.

                %s
                ## Observer

                `observer.toml` takes a reader's settings, a validator's [storage](#storage) and [thread](#threads) settings, and these.

                %s""".formatted(tables);
    }
}
