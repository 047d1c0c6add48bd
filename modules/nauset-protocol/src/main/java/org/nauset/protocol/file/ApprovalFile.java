package org.nauset.protocol.file;

import java.nio.file.Path;
import java.util.List;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * A proposal as members exchange it. Every failure is a {@link ConfigException}.
 *
 * @param record has the approvals so far, which reading does not verify
 * @param announcements of the members whose keys or addresses the proposal sets; reading verifies them
 */
public record ApprovalFile(Digest clusterId, StartRecord record, List<Announcement> announcements) {
    private static final int MAX_FILE_SIZE_BYTES = 4 << 20;

    record ApprovalDocument(
            Bytes clusterId, Bytes startRecord, List<AnnouncementFile.AnnouncementDocument> announcements) {}

    public static ApprovalFile read(Path file, Digest clusterId) {
        return JsonDocuments.readFile(file, MAX_FILE_SIZE_BYTES, ApprovalDocument.class, document -> {
            EpochProofFile.checkClusterId(Digest.decode(document.clusterId()), clusterId);
            return new ApprovalFile(
                    clusterId,
                    ByteReader.decode(document.startRecord(), StartRecord::read),
                    document.announcements().stream()
                            .map(announcement -> announcement.verifyAnnouncement(clusterId))
                            .toList());
        });
    }

    public void write(Path file) {
        JsonDocuments.writeFile(
                file,
                new ApprovalDocument(
                        clusterId.toBytes(),
                        record.encode(),
                        announcements.stream()
                                .map(AnnouncementFile.AnnouncementDocument::create)
                                .toList()));
    }
}
