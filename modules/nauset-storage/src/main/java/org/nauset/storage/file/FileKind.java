package org.nauset.storage.file;

import com.google.common.base.Strings;

/** The kinds of file in a data or archive directory. A name is a 12-digit number and the kind's suffix. */
public enum FileKind {
    SEGMENT(".log"),
    /** The whole blocks of a fixed range of heights. */
    BLOCKS(".blocks"),
    /** Exists only as a temporary file: the blocks for one block file, in arrival order. */
    STAGED_BLOCKS(".staged"),
    /** Exists only as a temporary file: a block file that an operator's command is writing. */
    IMPORTED_BLOCKS(".imported"),
    /** Stands for a block file that has moved to the object store. */
    RELEASE_RECORD(".released"),
    /** The object of this block file has failed a check, and has not been read back since. */
    DAMAGE_MARK(".damaged"),
    /** Its number was the certified height when the block file of that height was published unfinished. */
    END_MARK(".end"),
    INDEX(".index"),
    SUMMARY(".summary"),
    SNAPSHOT(".snapshot"),
    /** Number 0 marks a directory as an archive. */
    ARCHIVE_MARKER(".archive");

    private final String suffix;

    FileKind(String suffix) {
        this.suffix = suffix;
    }

    public String formatName(long number) {
        return Strings.padStart(Long.toString(number), 12, '0') + suffix;
    }

    public String getSuffix() {
        return suffix;
    }
}
