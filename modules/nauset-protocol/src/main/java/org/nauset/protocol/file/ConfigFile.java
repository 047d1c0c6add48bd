package org.nauset.protocol.file;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;

/**
 * A strict TOML file. Get every supported key, then call {@link #rejectUnknownKeys}. A key inside a table is written
 * with dots. Every failure is a {@link ConfigException}. Not thread-safe.
 */
public final class ConfigFile {
    /** Far above the largest valid file, which overrides the addresses of 256 validators. */
    private static final int MAX_FILE_SIZE_BYTES = 256 << 10;

    /** The parser quotes the offending text, which may be a secret without quotes or a key file. */
    private static final Pattern QUOTED_INPUT = Pattern.compile("(?s)^Unexpected '.*?'(?=, expected |$)");

    private final Path file;
    private final TomlTable table;
    private final Set<String> knownKeys = new HashSet<>();

    private ConfigFile(Path file, TomlTable table) {
        this.file = file;
        this.table = table;
    }

    public static ConfigFile read(Path file) {
        String text = TextFiles.readText(file, MAX_FILE_SIZE_BYTES);
        TomlParseResult result;
        try {
            result = Toml.parse(text);
        } catch (RuntimeException e) {
            // The library throws on some malformed inline tables instead of reporting an error.
            throw new ConfigException(file, "invalid TOML", e);
        }
        if (result.hasErrors()) {
            TomlParseError error = result.errors().get(0);
            String reason =
                    QUOTED_INPUT.matcher(String.valueOf(error.getMessage())).replaceFirst("Unexpected text");
            throw new ConfigException(file, "invalid TOML at " + error.position() + ": " + reason);
        }
        return new ConfigFile(file, result);
    }

    /** Writes one line per setting. Numbers, booleans and collections keep their type; other values become strings. */
    public static void write(Path file, Map<String, ?> settings) {
        TextFiles.writeText(file, formatSettings(settings));
    }

    public static String formatSettings(Map<String, ?> settings) {
        StringBuilder text = new StringBuilder();
        settings.forEach((key, value) ->
                text.append(key).append(" = ").append(formatValue(value)).append('\n'));
        return text.toString();
    }

    public Path getFile() {
        return file;
    }

    public boolean hasKey(String key) {
        knownKeys.add(key);
        List<String> keyPath = Toml.parseDottedKey(key);
        for (int length = 1; length < keyPath.size(); length++) {
            if (!table.isTable(keyPath.subList(0, length))) {
                return false;
            }
        }
        return table.contains(keyPath);
    }

    public String getString(String key) {
        return getValue(key, String.class, "a string");
    }

    public String getString(String key, String defaultValue) {
        return hasKey(key) ? getString(key) : defaultValue;
    }

    public boolean getBoolean(String key, boolean defaultValue) {
        return hasKey(key) ? getValue(key, Boolean.class, "true or false") : defaultValue;
    }

    /** Returns a required integer from {@code minValue} to {@code maxValue}, inclusive. */
    public long getLong(String key, long minValue, long maxValue) {
        return checkRange(key, getValue(key, Long.class, "an integer"), minValue, maxValue);
    }

    public long getLong(String key, long defaultValue, long minValue, long maxValue) {
        return hasKey(key) ? getLong(key, minValue, maxValue) : defaultValue;
    }

    /** Returns a required integer from {@code minValue} to {@code maxValue}, inclusive. */
    public int getInt(String key, int minValue, int maxValue) {
        return (int) getLong(key, minValue, maxValue);
    }

    public int getInt(String key, int defaultValue, int minValue, int maxValue) {
        return hasKey(key) ? getInt(key, minValue, maxValue) : defaultValue;
    }

    /** Returns a required path. A relative path starts at the directory of this file. */
    public Path getPath(String key) {
        return resolvePath(key, getString(key));
    }

    private Path resolvePath(String key, String text) {
        if (text.isBlank()) {
            throw createError(key, "is empty; expected a path");
        }
        try {
            return file.toAbsolutePath().resolveSibling(text);
        } catch (InvalidPathException e) {
            throw createError(key, "is not a valid path: " + e.getReason());
        }
    }

    public Path getPath(String key, String defaultPath) {
        return hasKey(key) ? getPath(key) : file.toAbsolutePath().resolveSibling(defaultPath);
    }

    /** Returns a required {@code host:port} value. */
    public NetworkAddress getAddress(String key) {
        String text = getString(key);
        try {
            return NetworkAddress.parse(text);
        } catch (IllegalArgumentException e) {
            throw createError(key, "has " + e.getMessage());
        }
    }

    /** Returns an array of integers, or an empty list if the key is absent. */
    public List<Integer> getIntList(String key, int minValue, int maxValue) {
        if (!hasKey(key)) {
            return List.of();
        }
        List<?> elements =
                getValue(key, TomlArray.class, "an array of integers").toList();
        if (!elements.stream().allMatch(Long.class::isInstance)) {
            throw createError(key, "has an element of the wrong type; expected an array of integers");
        }
        return elements.stream()
                .map(value -> (int) checkRange(key, (Long) value, minValue, maxValue))
                .toList();
    }

    /** Returns an array of paths as {@link #getPath} resolves them, or an empty list if the key is absent. */
    public List<Path> getPathList(String key) {
        List<?> elements = hasKey(key)
                ? getValue(key, TomlArray.class, "an array of paths").toList()
                : List.of();
        if (!elements.stream().allMatch(String.class::isInstance)) {
            throw createError(key, "has an element of the wrong type; expected an array of paths");
        }
        return elements.stream().map(text -> resolvePath(key, (String) text)).toList();
    }

    /** Returns a table of addresses whose keys are validator indexes, or an empty map if the key is absent. */
    public Map<Integer, NetworkAddress> getAddressTable(String key, int validatorCount) {
        Map<Integer, NetworkAddress> addresses = new LinkedHashMap<>();
        if (hasKey(key) && table.isTable(key)) {
            Set<String> names = table.getTableOrEmpty(key).keySet();
            for (int validatorIndex = 0; validatorIndex < validatorCount; validatorIndex++) {
                if (names.contains(Integer.toString(validatorIndex))) {
                    addresses.put(validatorIndex, getAddress(key + "." + validatorIndex));
                }
            }
        } else if (hasKey(key)) {
            throw createError(key, "has the wrong type; expected a table");
        }
        return addresses;
    }

    /** Fails if the file has a key that no getter has asked for. */
    public void rejectUnknownKeys() {
        Set<String> unknownKeys = new TreeSet<>(table.dottedKeySet(true));
        unknownKeys.removeIf(key -> knownKeys.contains(key) || (table.isTable(key) && hasKnownChild(key)));
        if (!unknownKeys.isEmpty()) {
            throw new ConfigException(file, "unknown key: " + String.join(", ", unknownKeys));
        }
    }

    /** Returns an error whose message is the file, {@code key} and {@code reason}. */
    public ConfigException createError(String key, String reason) {
        return new ConfigException(file, "key " + key + " " + reason);
    }

    private boolean hasKnownChild(String tableKey) {
        return knownKeys.stream().anyMatch(key -> key.startsWith(tableKey + "."));
    }

    private <T> T getValue(String key, Class<T> type, String typeName) {
        if (!hasKey(key)) {
            // The list reveals a misspelled key, which rejectUnknownKeys has had no chance to report.
            throw createError(key, "is missing; the file has the keys " + new TreeSet<>(table.keySet()));
        }
        Object value = table.get(key);
        if (!type.isInstance(value)) {
            throw createError(key, "has the wrong type; expected " + typeName);
        }
        return type.cast(value);
    }

    private long checkRange(String key, long value, long minValue, long maxValue) {
        if (value < minValue || value > maxValue) {
            throw createError(key, "has value=%s; expected %s to %s".formatted(value, minValue, maxValue));
        }
        return value;
    }

    private static String formatValue(Object value) {
        if (value instanceof Collection<?> elements) {
            return elements.stream().map(ConfigFile::formatValue).collect(Collectors.joining(", ", "[", "]"));
        }
        boolean isLiteral = value instanceof Number || value instanceof Boolean;
        return isLiteral ? value.toString() : "\"" + Toml.tomlEscape(value.toString()) + "\"";
    }
}
