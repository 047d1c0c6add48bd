package org.nauset.validator.api;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;

/**
 * Assigns each entry of a gateway to at most one claim, also across restarts. It keeps one file per gateway that has asked, with
 * the last assignment. For one thread, which blocks on the disk.
 */
public final class EntryOwners {
    private static final String DIRECTORY_NAME = "claims";
    private static final int FIELD_BYTES = 3 * Long.BYTES;
    private static final int RECORD_BYTES = FIELD_BYTES + Integer.BYTES;

    /** No request has this ID. */
    private static final long UNKNOWN_CLAIM_ID = 0;

    /** The entries from firstOrdinal to endOrdinal, exclusive, are claimId's. Earlier ones may be another claim's. */
    private record Assignment(long claimId, long firstOrdinal, long endOrdinal) {
        Bytes encode() {
            ByteWriter writer =
                    new ByteWriter().writeLong(claimId).writeLong(firstOrdinal).writeLong(endOrdinal);
            int checksum =
                    Hashing.crc32c().hashBytes(writer.toBytes().toByteArray()).asInt();
            return writer.writeInt(checksum).toBytes();
        }
    }

    private final Disk disk;

    /** What this process has synced, so that only a new entry costs a write. At most one per enrolled gateway. */
    private final Map<Digest, Assignment> durableAssignments = new HashMap<>();

    /** @param disk the data directory */
    public EntryOwners(Disk disk) {
        this.disk = disk;
    }

    /**
     * Durably assigns the unassigned entries below both ordinals to claimId, and returns the ordinal below which entries may be
     * another claim's.
     *
     * @param nextOrdinal the gateway's. If its file is damaged, all entries below it count as another claim's.
     */
    long assignEntries(Digest gatewayId, long claimId, long ownEndOrdinal, long nextOrdinal) throws IOException {
        String name = DIRECTORY_NAME + "/" + gatewayId.toHex();
        Assignment durable = durableAssignments.get(gatewayId);
        // What a file holds is written again, because an earlier process may have ended before its sync.
        Assignment last = durable != null ? durable : readAssignment(name, nextOrdinal);
        long firstOrdinal = last.claimId() == claimId ? last.firstOrdinal() : last.endOrdinal();
        long endOrdinal = Math.min(ownEndOrdinal, nextOrdinal);
        Assignment next = endOrdinal > last.endOrdinal() ? new Assignment(claimId, firstOrdinal, endOrdinal) : last;
        if (!next.equals(durable)) {
            try (DiskFile file = disk.openForWriting(name)) {
                file.write(0, next.encode());
                file.sync();
            }
            if (durable == null) {
                disk.syncDirectory(DIRECTORY_NAME);
            }
            durableAssignments.put(gatewayId, next);
        }
        return firstOrdinal;
    }

    private Assignment readAssignment(String name, long nextOrdinal) throws IOException {
        Bytes content;
        try (DiskFile file = disk.openForReading(name)) {
            content = file.read(0, RECORD_BYTES);
        } catch (NoSuchFileException _) {
            content = Bytes.EMPTY;
        }
        // A file is empty if its first write has failed, so nothing was assigned.
        if (content.isEmpty()) {
            return new Assignment(UNKNOWN_CLAIM_ID, 0, 0);
        }
        if (content.getLength() == RECORD_BYTES) {
            ByteReader reader = new ByteReader(content);
            Assignment stored = new Assignment(reader.readLong(), reader.readLong(), reader.readLong());
            if (stored.encode().equals(content)) {
                return stored;
            }
        }
        return new Assignment(UNKNOWN_CLAIM_ID, nextOrdinal, nextOrdinal);
    }
}
