package org.nauset.protocol.genesis;

import java.util.List;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/** The threshold public keys of one epoch, with the share keys by committee index. checkpointPublicKey never changes. */
public record EpochKeys(
        Bytes beaconPublicKey,
        Bytes checkpointPublicKey,
        List<Bytes> beaconSharePublicKeys,
        List<Bytes> checkpointSharePublicKeys) {
    public EpochKeys {
        beaconSharePublicKeys = List.copyOf(beaconSharePublicKeys);
        checkpointSharePublicKeys = List.copyOf(checkpointSharePublicKeys);
        int shareCount = beaconSharePublicKeys.size();
        MalformedException.checkRange("checkpointShareCount", checkpointSharePublicKeys.size(), shareCount, shareCount);
    }

    public static EpochKeys read(ByteReader reader) {
        return new EpochKeys(
                readKey(reader),
                readKey(reader),
                reader.readList("beaconShareCount", Genesis.MAX_VALIDATOR_COUNT, EpochKeys::readKey),
                reader.readList("checkpointShareCount", Genesis.MAX_VALIDATOR_COUNT, EpochKeys::readKey));
    }

    public static int computeSizeBytes(int shareCount) {
        return 2 * (Integer.BYTES + (shareCount + 1) * BlsKeys.PUBLIC_KEY_SIZE_BYTES);
    }

    public void write(ByteWriter writer) {
        writer.writeFixedBytes(beaconPublicKey)
                .writeFixedBytes(checkpointPublicKey)
                .writeList(beaconSharePublicKeys, (key, output) -> output.writeFixedBytes(key))
                .writeList(checkpointSharePublicKeys, (key, output) -> output.writeFixedBytes(key));
    }

    public int getShareCount() {
        return beaconSharePublicKeys.size();
    }

    private static Bytes readKey(ByteReader reader) {
        return reader.copyFixedBytes(BlsKeys.PUBLIC_KEY_SIZE_BYTES);
    }
}
