package org.nauset.protocol.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.sealing.KeyDirectory;

/** Extends a verified key directory by one validator's pages. Not thread-safe. */
public final class DirectoryAssembler {
    /** @param directory authentic if the checkpoint's signature is valid */
    public record Result(KeyDirectory directory, Checkpoint checkpoint) {}

    private final KeyDirectory knownDirectory;
    private final List<KeyPublication> newPublications = new ArrayList<>();

    public DirectoryAssembler(KeyDirectory knownDirectory) {
        this.knownDirectory = knownDirectory;
    }

    /** The known version of the next request. */
    public int getReceivedVersion() {
        return knownDirectory.getVersion() + newPublications.size();
    }

    /**
     * Returns null if another page is needed.
     *
     * @param committee the newest one, which bounds the memory of unverified pages
     * @throws MalformedException if the page is invalid, or the keys do not have the digest in its checkpoint
     */
    public @Nullable Result addPage(DirectoryPage page, Committee committee) {
        long maxVersion =
                (committee.epoch() + 1L) * committee.nextMemberIndex() * KeyPublication.MAX_KEYS_PER_MEMBER_AND_EPOCH;
        MalformedException.checkRange("directoryVersion", page.getVersion(), 0, maxVersion);
        ByteReader reader = new ByteReader(ApiMessages.toBytes(page.getPublications()));
        while (reader.getRemainingBytes() > 0 && getReceivedVersion() < page.getVersion()) {
            newPublications.add(KeyPublication.read(reader));
        }
        if (getReceivedVersion() < page.getVersion() && !page.getPublications().isEmpty()) {
            return null;
        }
        if (page.getCheckpoint().isEmpty()) {
            throw new MalformedException("the validator has no checkpoint yet");
        }
        Checkpoint checkpoint = ApiMessages.decodeCheckpoint(page.getCheckpoint());
        KeyDirectory directory = knownDirectory.withPublications(newPublications);
        int certifiedVersion = directory.findVersion(checkpoint.header().directoryDigest());
        // A lagging validator certifies a prefix, which suffices only if it has added nothing.
        if (certifiedVersion < 0 || (!newPublications.isEmpty() && certifiedVersion != directory.getVersion())) {
            throw new MalformedException("the keys of directoryVersion=" + directory.getVersion()
                    + " do not have the digest of the checkpoint at height="
                    + checkpoint.header().height());
        }
        return new Result(directory, checkpoint);
    }
}
