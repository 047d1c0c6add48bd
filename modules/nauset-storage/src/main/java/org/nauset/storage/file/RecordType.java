package org.nauset.storage.file;

import org.nauset.protocol.encoding.MalformedException;

/** The first byte of a record. No code is zero, so a record never starts like an unwritten range. */
public enum RecordType {
    FILE_HEADER(1),
    SYNC_POINT(2),
    STATE(3),
    SAFETY(4),
    UNIT(5),
    BUILT_BLOCK(6),
    WHOLE_BLOCK(7),
    SEAL(8),
    SNAPSHOT(9),
    POSTINGS(10),
    BUCKET(11),
    TABLE(12),
    DIRECTORY(13),
    COVERAGE(14),
    EPOCH_BLOCK(15),
    INBOX_HEADS(16),
    INBOX_LOCATORS(17),
    CONTENT_IDENTITY(18);

    private static final RecordType[] BY_CODE = values();

    private final int code;

    RecordType(int code) {
        this.code = code;
    }

    static RecordType decode(int code) {
        return BY_CODE[(int) MalformedException.checkRange("recordType", code, 1, BY_CODE.length) - 1];
    }

    int getCode() {
        return code;
    }
}
