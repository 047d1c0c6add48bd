package org.nauset.storage.file;

import org.nauset.protocol.encoding.MalformedException;

/**
 * The first byte of a {@link StoredRecord}, with the format of its body. No code is zero, so a record never starts like an
 * unwritten range. All checksums are CRC32C.
 *
 * <p>Integers are big-endian, and their sizes in bytes are in parentheses. A list has a 4-byte count, and bytes and strings
 * have a 4-byte length. Ranges are a list of (first (8), last (8)). See also {@link Varints} and {@link Locations}. Format 1
 * lacks the fields after "Then", coverage records and block files.
 *
 * <p>A batch with control records starts with -1 (4) and their list. Inbox lengths exist from protocol version 4 on, and are
 * a list of (member index (2), length (8)).
 */
public enum RecordType {
    /**
     * First in every file: "NAUS", version (4), cluster ID (32), and the validator index or, for block files and their
     * indexes, the heights per file (4).
     */
    FILE_HEADER(1),
    /** Second in a segment: the durable end offset (8), or 0. */
    SYNC_POINT(2),
    /**
     * Third in a segment, and on change: the first retained segment, height and position, the segment of the replay
     * window, and the height that snapshot and blocks must reach (8 each); a list of dropped segments; a list of safety
     * records. Then: the offset of the replay window and the first undeleted segment, height and position (8 each),
     * whether an archive is expected (1), the two scrub heights (8 each) and, while the replay window has known damage,
     * the location before which it lies (8).
     */
    STATE(3),
    /**
     * Key and value. After epoch 0, every key but "signing" has the prefix "epoch-N/". Of earlier epochs, only fork
     * proofs are kept.
     */
    SAFETY(4),
    /**
     * Round (8), unit, list of parent hints, and the epoch (4) unless it is 0. Only the current epoch's units are
     * replayed.
     */
    UNIT(5),
    /**
     * Checkpoint, list of (unit location, bit set of included instructions), batch, inbox lengths; per entry, varints
     * of the member index and of ordinal minus sequence. From protocol version 4 on, an entry also has its kind (1)
     * and, for open_session, the session start (32), which only the ledger could derive. A stale entry has the kind 255.
     */
    BUILT_BLOCK(6),
    /** Checkpoint, an empty list, batch, inbox lengths, entries. */
    WHOLE_BLOCK(7),
    /**
     * Last in a segment, where it is empty, or in a block file, where it has the ranges of heights that the file lacks.
     */
    SEAL(8),
    /** Checkpoint and state. */
    SNAPSHOT(9),
    /**
     * For up to 1,024 entries of one client, varint differences of position, ordinal and sequence (-1 for an entry that
     * uses none). An inbox has the client ID hash("inbox", member index (2)).
     */
    POSTINGS(10),
    /**
     * One per first byte of the client ID: a list of (client ID, varints of the lowest and highest ordinal and
     * sequence, postings offset (4)).
     */
    BUCKET(11),
    /**
     * File number, size, highest unit round; a list of (height, first position, entry count (4), location, list of
     * source segments). Then: whether the file is damaged (1).
     */
    TABLE(12),
    /** Last in an index or summary: the offsets of 256 buckets and of the table or coverage (4 each; 0 if absent). */
    DIRECTORY(13),
    /** In a summary: ranges of file numbers, of heights and of positions; first position and size (8 each). */
    COVERAGE(14),
    /**
     * Replaces {@link #BUILT_BLOCK}, except in epoch 0 of protocol version 1. The batch is followed by the epoch (4),
     * the protocol version (2) and the parameters with which its units are parsed.
     */
    EPOCH_BLOCK(15),
    /** In an index: checkpoint, and a list of (member index (2), length (8), entries digest). */
    INBOX_HEADS(16),
    /**
     * Listed in a bucket under hash("inbox", the inbox's ID): the offset of the heads (4); per entry, the varint
     * difference of its index, and an EntryLocator.
     */
    INBOX_LOCATORS(17),
    /** In a release record: the ContentIdentity of the block file that has moved to the object store. */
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
