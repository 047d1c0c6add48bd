package org.nauset.storage.object;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * Identifies a file's content, whatever its compression.
 *
 * @param header the file's header record, so that opening the file needs no request
 * @param digest the SHA-256 of the SHA-256 digests of its frames
 */
public record ContentIdentity(long sizeBytes, Bytes header, Digest digest) {
    static ContentIdentity read(ByteReader reader) {
        return new ContentIdentity(reader.readCounter("sizeBytes"), reader.readBytes(), reader.readDigest());
    }

    public void write(ByteWriter writer) {
        writer.writeLong(sizeBytes).writeBytes(header).writeDigest(digest);
    }
}
