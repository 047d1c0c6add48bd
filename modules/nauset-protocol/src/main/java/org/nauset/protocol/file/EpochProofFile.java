package org.nauset.protocol.file;

import java.nio.file.Path;
import java.util.List;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Genesis;

/** The JSON form of an {@link EpochChain}. Every failure is a {@link ConfigException}. */
public final class EpochProofFile {
    /** About 2,500 epochs of 150 validators. */
    private static final int MAX_FILE_SIZE_BYTES = 256 << 20;

    private EpochProofFile() {}

    record ProofDocument(Bytes clusterId, List<Bytes> epochProofs) {}

    /** Verifies every proof. */
    public static EpochChain read(Path file, Genesis genesis) {
        return JsonDocuments.readFile(file, MAX_FILE_SIZE_BYTES, ProofDocument.class, document -> {
            EpochChain chain = EpochChain.create(genesis);
            checkClusterId(
                    Digest.decode(document.clusterId()), chain.getNewest().clusterId());
            for (Bytes encoded : document.epochProofs()) {
                chain = chain.append(EpochProof.decode(encoded), new NativeKeyDecoder());
            }
            return chain;
        });
    }

    /** @throws ConfigException if {@code file} holds anything but such a document */
    public static void checkReplaceable(Path file) {
        JsonDocuments.checkReplaceable(file, MAX_FILE_SIZE_BYTES, ProofDocument.class);
    }

    /** Durably and atomically creates or replaces {@code file}. */
    public static void write(Path file, EpochChain chain) {
        JsonDocuments.writeFile(
                file,
                new ProofDocument(
                        chain.getNewest().clusterId().toBytes(),
                        chain.getProofs().stream().map(EpochProof::encode).toList()));
    }

    static void checkClusterId(Digest clusterId, Digest expectedId) {
        if (!clusterId.equals(expectedId)) {
            throw new MalformedException("cluster_id=" + clusterId + "; the genesis file has " + expectedId);
        }
    }
}
