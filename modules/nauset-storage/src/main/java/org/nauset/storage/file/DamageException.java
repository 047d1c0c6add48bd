package org.nauset.storage.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file that was durable is missing or fails a check. */
public final class DamageException extends IOException {
    private static final long serialVersionUID = 1L;

    private final FileKind kind;
    private final long number;

    public DamageException(FileKind kind, long number, String problem) {
        this("file=" + kind.formatName(number) + " is damaged: " + problem, kind, number);
    }

    private DamageException(@Nullable String message, FileKind kind, long number) {
        super(message);
        this.kind = kind;
        this.number = number;
    }

    /** The same damage, as a problem of the file that depends on the damaged one. */
    public DamageException attributeTo(long dependentNumber) {
        return new DamageException(getMessage(), kind, dependentNumber);
    }

    public FileKind getKind() {
        return kind;
    }

    public long getNumber() {
        return number;
    }
}
