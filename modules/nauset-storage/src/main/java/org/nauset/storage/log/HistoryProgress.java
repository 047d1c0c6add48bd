package org.nauset.storage.log;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * What the background work remembers across restarts.
 *
 * @param undeleted the files before this range are deleted. A file that appears there later is not the store's.
 * @param expectsArchive the log may have filled an archive, so a directory without a marker is probably not mounted
 * @param dataScrubHeight the height that the scrub of the data directory checked last, or 0 between passes
 * @param archiveScrubHeight the same for the archive
 */
public record HistoryProgress(
        RetainedRange undeleted, boolean expectsArchive, long dataScrubHeight, long archiveScrubHeight) {
    /** For a new log, or one of format 1, which may have moved its removed blocks to an archive. */
    static HistoryProgress createInitial(RetainedRange retained) {
        return new HistoryProgress(retained, retained.firstHeight() > 1, 0, 0);
    }

    /** True if the difference from recorded must be logged. The scrub's heights wait for the next state record. */
    public boolean needsRecord(HistoryProgress recorded) {
        return !undeleted.equals(recorded.undeleted) || expectsArchive != recorded.expectsArchive;
    }

    public HistoryProgress withExpectedArchive() {
        return new HistoryProgress(undeleted, true, dataScrubHeight, archiveScrubHeight);
    }

    static HistoryProgress read(ByteReader reader) {
        return new HistoryProgress(
                RetainedRange.read(reader),
                reader.readBoolean(),
                reader.readCounter("dataScrubHeight"),
                reader.readCounter("archiveScrubHeight"));
    }

    void write(ByteWriter writer) {
        undeleted.write(writer);
        writer.writeBoolean(expectsArchive).writeLong(dataScrubHeight).writeLong(archiveScrubHeight);
    }
}
