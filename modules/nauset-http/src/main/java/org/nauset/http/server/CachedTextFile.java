package org.nauset.http.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;

/** A large file that is polled, and read only after a change of its attributes. For one thread at a time. */
final class CachedTextFile {
    private final Path file;
    private final int maxSizeBytes;
    private Map<String, Object> attributes = Map.of();
    /** A write just after a read can keep the modification time, so two polls read each version. */
    private boolean isConfirmed;

    private String text = "";

    CachedTextFile(Path file, int maxSizeBytes) {
        this.file = file;
        this.maxSizeBytes = maxSizeBytes;
    }

    String readText() {
        Map<String, Object> newAttributes;
        try {
            newAttributes = Files.readAttributes(file, "fileKey,size,lastModifiedTime");
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
        boolean isUnchanged = newAttributes.equals(attributes);
        if (!isUnchanged || !isConfirmed) {
            String newText = TextFiles.readText(file, maxSizeBytes);
            // The earlier instance compares equal without a scan.
            text = newText.equals(text) ? text : newText;
            attributes = newAttributes;
            isConfirmed = isUnchanged;
        }
        return text;
    }
}
