package org.nauset.protocol.block;

import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.envelope.KeyPublication;

/** The hash chain over all published encryption keys, in their final order. */
public final class DirectoryDigest {
    /** The digest of the empty directory. */
    public static final Digest INITIAL = Digest.ZERO;

    private DirectoryDigest() {}

    public static Digest computeNext(Digest previousDigest, KeyPublication publication) {
        return Digest.compute(
                Domain.DIRECTORY,
                new ByteWriter(2 * Digest.SIZE_BYTES)
                        .writeDigest(previousDigest)
                        .writeDigest(EntryLeaf.computePayloadDigest(publication.encode()))
                        .toBytes());
    }
}
