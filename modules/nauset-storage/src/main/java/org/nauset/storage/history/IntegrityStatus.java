package org.nauset.storage.history;

/**
 * What reads and the scrub have found in one directory since the start.
 *
 * @param unrepairedBlockCount the blocks that are damaged or unreadable now, and have no other copy in the directory
 */
public record IntegrityStatus(
        long scrubbedBytes,
        long scrubPassCount,
        long readErrorCount,
        long damagedBlockCount,
        long repairedBlockCount,
        long unrepairedBlockCount) {}
