package org.nauset.protocol.sealing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.DirectoryDigest;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.KeyPublication;

/**
 * A prefix of the cluster's published encryption keys, in final order. Version v is the prefix of v publications. It is
 * authentic if a verified block header has its digest. Immutable.
 */
public final class KeyDirectory {
    public static final KeyDirectory EMPTY = new KeyDirectory(List.of(), List.of(DirectoryDigest.INITIAL));

    private final List<KeyPublication> publications;
    private final List<Digest> digestsByVersion;
    private final Map<Digest, Integer> versionsByDigest = new HashMap<>();

    /** The versions that each member's publications created, ascending. */
    private final Map<Integer, List<Integer>> versionsByMember = new HashMap<>();

    private KeyDirectory(List<KeyPublication> publications, List<Digest> digestsByVersion) {
        this.publications = List.copyOf(publications);
        this.digestsByVersion = List.copyOf(digestsByVersion);
        versionsByDigest.put(DirectoryDigest.INITIAL, 0);
        for (int version = 1; version <= publications.size(); version++) {
            versionsByDigest.put(digestsByVersion.get(version), version);
            versionsByMember
                    .computeIfAbsent(publications.get(version - 1).memberIndex(), memberIndex -> new ArrayList<>())
                    .add(version);
        }
    }

    /** Returns this directory followed by newPublications. */
    public KeyDirectory withPublications(List<KeyPublication> newPublications) {
        if (newPublications.isEmpty()) {
            return this;
        }
        List<KeyPublication> allPublications = new ArrayList<>(publications);
        List<Digest> digests = new ArrayList<>(digestsByVersion);
        for (KeyPublication publication : newPublications) {
            digests.add(DirectoryDigest.computeNext(digests.get(allPublications.size()), publication));
            allPublications.add(publication);
        }
        return new KeyDirectory(allPublications, digests);
    }

    public int getVersion() {
        return publications.size();
    }

    public Digest getDigest() {
        return digestsByVersion.get(getVersion());
    }

    public List<KeyPublication> getPublications() {
        return publications;
    }

    /** The version of the prefix that has digest, or -1 if digest belongs to no prefix. */
    public int findVersion(Digest digest) {
        return versionsByDigest.getOrDefault(digest, -1);
    }

    /** The count of the member's publications, which is the sequence number of its next one. */
    public int getKeyCount(int memberIndex) {
        return getMemberVersions(memberIndex).size();
    }

    /** The lowest version that has the member's newest key, or 0 if the member has no key. */
    public int getNewestKeyVersion(int memberIndex) {
        List<Integer> versions = getMemberVersions(memberIndex);
        return versions.isEmpty() ? 0 : versions.get(versions.size() - 1);
    }

    /**
     * The member's newest public key in version, or null if it had none.
     *
     * @throws IllegalArgumentException if this directory is older than version, so that it could select another key
     */
    public @Nullable Bytes findKey(int memberIndex, int version) {
        if (version > getVersion()) {
            throw new IllegalArgumentException(
                    "directoryVersion=" + version + "; expected at most the known version=" + getVersion());
        }
        List<Integer> versions = getMemberVersions(memberIndex);
        for (int index = versions.size() - 1; index >= 0; index--) {
            if (versions.get(index) <= version) {
                return publications.get(versions.get(index) - 1).publicKey();
            }
        }
        return null;
    }

    private List<Integer> getMemberVersions(int memberIndex) {
        return versionsByMember.getOrDefault(memberIndex, List.of());
    }
}
