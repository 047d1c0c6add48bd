package org.nauset.client.internal.epoch;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.genesis.Genesis;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The epochs that a process has verified, and the file that keeps them across restarts. Neither regresses. Thread-safe. */
public final class EpochStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochStore.class);

    private final Genesis genesis;
    private final @Nullable Path file;
    private volatile EpochChain chain;

    /** @throws ConfigException if file exists and is not a valid list of this cluster's epoch proofs */
    public EpochStore(Genesis genesis, @Nullable Path file) {
        this.genesis = genesis;
        this.file = file;
        chain = readChain(genesis, file);
    }

    public EpochChain getChain() {
        return chain;
    }

    /**
     * Verifies and saves those of the proofs that are new. Blocks.
     *
     * @param encodedProofs of the consecutive epochs after knownEpoch
     * @throws MalformedException if a new proof is invalid; none is kept then
     */
    synchronized EpochChain addProofs(int knownEpoch, List<ByteString> encodedProofs) {
        EpochChain extended = chain;
        for (int index = chain.getNewest().getNumber() - knownEpoch; index < encodedProofs.size(); index++) {
            extended = extended.append(
                    EpochProof.decode(ApiMessages.toBytes(encodedProofs.get(index))), new NativeKeyDecoder());
        }
        if (!extended.equals(chain)) {
            chain = extended;
            saveChain();
        }
        return chain;
    }

    /** @param verified of the same genesis. It replaces the known chain if it is longer. */
    public synchronized void adoptChain(EpochChain verified) {
        if (verified.getProofs().size() > chain.getProofs().size()) {
            chain = verified;
            saveChain();
        }
    }

    private void saveChain() {
        try {
            // Another process may have saved a later epoch.
            if (file != null
                    && readChain(genesis, file).getProofs().size()
                            < chain.getProofs().size()) {
                EpochProofFile.write(file, chain);
            }
        } catch (ConfigException exception) {
            LOGGER.warn(
                    "Cannot save epoch={}, so the next start trusts an earlier committee; set epoch_file to a writable path: {}",
                    chain.getNewest().getNumber(),
                    exception.getMessage());
        }
    }

    private static EpochChain readChain(Genesis genesis, @Nullable Path file) {
        return file != null && Files.exists(file) ? EpochProofFile.read(file, genesis) : EpochChain.create(genesis);
    }
}
