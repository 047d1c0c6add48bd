package org.nauset.admin.validator;

import java.nio.file.Path;
import org.nauset.consensus.epoch.StoredProofs;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.validator.config.DirectorySecretStore;

/** Reads the epoch proofs in a validator's key directory. */
public final class StoredEpochs {
    private StoredEpochs() {}

    /** The proofs that a validator has stored. A missing directory has none. */
    public static EpochChain readKeyDirectory(Path directory, Genesis genesis) {
        return new StoredProofs(genesis, new DirectorySecretStore(directory), new NativeKeyDecoder()).getChain();
    }
}
