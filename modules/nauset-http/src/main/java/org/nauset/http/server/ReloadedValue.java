package org.nauset.http.server;

import java.time.Instant;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.nauset.protocol.file.ConfigException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest valid content of some files. One thread reloads it, and any may read it. */
final class ReloadedValue<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadedValue.class);

    private final String name;
    private final Supplier<List<String>> reader;
    private final BiFunction<List<String>, Instant, T> parser;
    private List<String> texts;
    private String loggedError = "";
    private volatile T value;

    /** reader and parser report invalid files by a ConfigException, which only this constructor passes on. */
    ReloadedValue(
            String name, Supplier<List<String>> reader, BiFunction<List<String>, Instant, T> parser, Instant now) {
        this.name = name;
        this.reader = reader;
        this.parser = parser;
        texts = reader.get();
        value = parser.apply(texts, now);
    }

    T getValue() {
        return value;
    }

    /** Returns whether the value has changed. Invalid content is logged once, and is no failure: a renewal takes several writes. */
    boolean reloadFiles(Instant now) {
        try {
            List<String> newTexts = reader.get();
            boolean hasChanged = !newTexts.equals(texts);
            if (hasChanged) {
                value = parser.apply(newTexts, now);
                texts = newTexts;
                LOGGER.info("Reloaded {}", name);
            }
            loggedError = "";
            return hasChanged;
        } catch (ConfigException exception) {
            if (!loggedError.equals(exception.getMessage())) {
                loggedError = String.valueOf(exception.getMessage());
                LOGGER.warn("Keeping the previous {}: {}", name, loggedError);
            }
            return false;
        }
    }
}
