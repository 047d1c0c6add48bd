package org.nauset.admin.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.MemberProfile;
import org.nauset.admin.ceremony.dkg.Announcement;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.MemberKeys;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.admin.ceremony.dkg.SignedDocument;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/** The steps before there is a roster: announcing a member, and listing all members. */
public final class RosterSetup {
    private RosterSetup() {}

    /** Generates the member's keys once, and publishes its announcement. Returns the member's public key. */
    public static Bytes announceMember(
            MemberDirectory directory,
            ExchangeDirectory exchange,
            String name,
            NetworkAddress peerAddress,
            NetworkAddress clientAddress) {
        MemberProfile.checkNameAndAddresses(name, peerAddress, clientAddress);
        directory.generateKeys();
        MemberKeys keys = directory.readKeys();
        SignedDocument announcement = Announcement.signAnnouncement(name, peerAddress, clientAddress, keys);
        Path file = directory.getDocumentFile(DocumentKind.ANNOUNCEMENT);
        if (Files.exists(file) && !ExchangeDirectory.readDocument(file).equals(announcement)) {
            throw new ConfigException(
                    file,
                    "holds another name, address or key; use a new --dir, and delete the old announcement from the exchange directory");
        }
        ExchangeDirectory.writeJson(file, announcement);
        exchange.publishDocument(announcement);
        return Bytes.wrap(keys.memberKey().getPublicKey());
    }

    /** Writes the roster of all valid announcements, sorted by name. Null {@code parameters} selects the defaults. */
    public static Roster createRoster(
            ExchangeDirectory exchange, int memberCount, @Nullable ProtocolParameters parameters) {
        if (Files.exists(exchange.getRosterFile())) {
            throw new ConfigException(
                    exchange.getRosterFile(), "already exists; delete it only if no member has run `deal` for it");
        }
        List<SignedDocument> announcements =
                exchange.readDocuments(DocumentKind.ANNOUNCEMENT, Announcement::verifyAnnouncement).stream()
                        .sorted(Comparator.comparing(SignedDocument::member))
                        .toList();
        if (announcements.size() != memberCount) {
            throw new ConfigException(
                    exchange.getDirectory(DocumentKind.ANNOUNCEMENT),
                    "holds %s valid announcements %s; expected members=%s"
                            .formatted(
                                    announcements.size(),
                                    announcements.stream()
                                            .map(SignedDocument::member)
                                            .toList(),
                                    memberCount));
        }
        Roster roster = new Roster(new Roster.Definition(
                ProtocolRules.NEWEST_VERSION,
                System.currentTimeMillis(),
                parameters == null ? ProtocolParameters.createDefaults(memberCount) : parameters,
                announcements));
        exchange.writeRoster(roster);
        return roster;
    }
}
