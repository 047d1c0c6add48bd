package org.nauset.protocol.file;

import java.nio.file.Path;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Member;

/** The JSON form of an {@link Announcement}. Every failure is a {@link ConfigException}. */
public final class AnnouncementFile {
    private static final int MAX_FILE_SIZE_BYTES = 16 << 10;

    private AnnouncementFile() {}

    record AnnouncementDocument(
            int memberIndex,
            String name,
            String peerAddress,
            String clientAddress,
            Bytes validatorPublicKey,
            Bytes memberPublicKey,
            Bytes validatorSignature,
            Bytes memberSignature) {
        static AnnouncementDocument create(Announcement announcement) {
            Member member = announcement.member();
            return new AnnouncementDocument(
                    member.memberIndex(),
                    member.name(),
                    member.peerAddress(),
                    member.clientAddress(),
                    member.validatorPublicKey(),
                    member.memberPublicKey(),
                    announcement.validatorSignature(),
                    announcement.memberSignature());
        }

        Announcement verifyAnnouncement(Digest clusterId) {
            Announcement announcement = new Announcement(
                    new Member(
                            memberIndex, name, peerAddress, clientAddress, validatorPublicKey, memberPublicKey, false),
                    validatorSignature,
                    memberSignature);
            announcement.verifyAnnouncement(new SigningContext(clusterId, 0), new NativeKeyDecoder());
            return announcement;
        }
    }

    /** Verifies the signatures. */
    public static Announcement read(Path file, Digest clusterId) {
        return JsonDocuments.readFile(
                file,
                MAX_FILE_SIZE_BYTES,
                AnnouncementDocument.class,
                document -> document.verifyAnnouncement(clusterId));
    }

    /** @throws ConfigException if {@code file} holds anything but such a document */
    public static void checkReplaceable(Path file) {
        JsonDocuments.checkReplaceable(file, MAX_FILE_SIZE_BYTES, AnnouncementDocument.class);
    }

    public static void write(Path file, Announcement announcement) {
        checkReplaceable(file);
        JsonDocuments.writeFile(file, AnnouncementDocument.create(announcement));
    }
}
