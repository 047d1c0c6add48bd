package org.nauset.admin.ceremony.dkg;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.genesis.ProtocolParameters;

/** The verified members and parameters of one ceremony. A member's index is its position in the roster. */
public final class Roster {
    /** The content of roster.json. Its author is not trusted: members compare its digest. */
    public record Definition(
            int protocolVersion,
            long timestampMillis,
            ProtocolParameters parameters,
            List<SignedDocument> announcements) {}

    private final Definition definition;
    private final List<String> names;
    private final List<Announcement> announcements;
    private final SigningContext context;

    /** @throws IllegalArgumentException if an announcement is invalid, or two share a name or a key */
    public Roster(Definition definition) {
        this.definition = definition;
        names = definition.announcements().stream().map(SignedDocument::member).toList();
        announcements = definition.announcements().parallelStream()
                .map(Announcement::verifyAnnouncement)
                .toList();
        Map<Bytes, String> keyOwners = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            if (names.indexOf(name) != index) {
                throw new IllegalArgumentException("name=" + name + " has two different announcements");
            }
            Announcement announcement = announcements.get(index);
            for (Bytes key : List.of(announcement.memberPublicKey(), announcement.validatorPublicKey())) {
                String owner = keyOwners.put(key, name);
                if (owner != null) {
                    throw new IllegalArgumentException(owner + " and " + name + " announce the same key");
                }
            }
        }
        // The digest of a genesis without threshold keys covers the parameters, and its constructor checks them.
        ByteWriter writer = new ByteWriter()
                .writeDigest(createGenesis(index -> Bytes.EMPTY, index -> Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY)
                        .computeSigningContext()
                        .clusterId());
        definition.announcements().forEach(document -> writer.writeDigest(document.computeDigest()));
        context = new SigningContext(Digest.compute(Domain.CEREMONY, writer.toBytes()), 0);
    }

    public Definition getDefinition() {
        return definition;
    }

    public Digest getDigest() {
        return context.clusterId();
    }

    public int getMemberCount() {
        return names.size();
    }

    public int getQuorumSize() {
        return Genesis.computeQuorumSize(names.size());
    }

    public String getName(int memberIndex) {
        return names.get(memberIndex);
    }

    public Announcement getAnnouncement(int memberIndex) {
        return announcements.get(memberIndex);
    }

    /** @throws IllegalArgumentException if no member has this name */
    public int getIndex(String name) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException("member=\"%.80s\" is not in the roster".formatted(name));
        }
        return index;
    }

    public SignedDocument signDocument(DocumentKind kind, int memberIndex, Object value, MemberKeys keys) {
        return SignedDocument.signDocument(context, kind, getName(memberIndex), value, keys.memberKey());
    }

    /** @throws IllegalArgumentException unless a member signed {@code document} for this roster */
    public void checkSignature(SignedDocument document) {
        document.checkSignature(
                context, getAnnouncement(getIndex(document.member())).memberPublicKey());
    }

    int getBeaconThreshold() {
        return Genesis.computeFaultBound(names.size()) + 1;
    }

    /** Binds a proof or a ciphertext to this roster and to the given member indexes. */
    byte[] createContextMessage(int... memberIndexes) {
        ByteWriter writer = new ByteWriter();
        Arrays.stream(memberIndexes).forEach(writer::writeUnsignedShort);
        return context.createMessage(Domain.CEREMONY, writer.toBytes());
    }

    Genesis createGenesis(
            Function<Integer, Bytes> beaconShareKeys,
            Function<Integer, Bytes> checkpointShareKeys,
            Bytes beaconPublicKey,
            Bytes checkpointPublicKey) {
        List<GenesisMember> members = IntStream.range(0, names.size())
                .parallel()
                .mapToObj(index -> new GenesisMember(
                        getName(index),
                        getAnnouncement(index).peerAddress(),
                        getAnnouncement(index).clientAddress(),
                        getAnnouncement(index).validatorPublicKey(),
                        getAnnouncement(index).memberPublicKey(),
                        beaconShareKeys.apply(index),
                        checkpointShareKeys.apply(index)))
                .toList();
        return new Genesis(
                definition.protocolVersion(),
                definition.timestampMillis(),
                false,
                definition.parameters(),
                members,
                beaconPublicKey,
                checkpointPublicKey,
                List.of());
    }
}
