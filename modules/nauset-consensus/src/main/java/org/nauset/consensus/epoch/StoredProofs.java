package org.nauset.consensus.epoch;

import java.util.List;
import org.nauset.consensus.port.SecretStore;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Genesis;

/**
 * The epoch proofs that this validator holds. They are kept with its secrets, so that it still finds its peers after the
 * loss of its data directory. Thread-safe; all methods but {@link #getChain} block on the disk.
 */
public final class StoredProofs {
    private final SecretStore store;
    private final KeyDecoder decoder;
    private volatile EpochChain chain;

    /** @throws MalformedException if a stored proof is damaged */
    public StoredProofs(Genesis genesis, SecretStore store, KeyDecoder decoder) {
        this.store = store;
        this.decoder = decoder;
        chain = appendStoredProofs(EpochChain.create(genesis));
    }

    /** All of its proofs are durable. */
    public EpochChain getChain() {
        return chain;
    }

    /**
     * Ignores the proof of a known epoch.
     *
     * @throws MalformedException if proof is invalid or skips an epoch
     */
    synchronized EpochChain addProof(EpochProof proof) {
        EpochChain previous = chain;
        if (proof.getEpochNumber() > previous.getNewest().getNumber()) {
            EpochChain extended = previous.append(proof, decoder);
            // An operator may have deleted earlier files, and a start reads no proof beyond a missing one.
            List<String> storedNames = store.listNames();
            for (EpochProof known : previous.getProofs()) {
                if (!storedNames.contains(getName(known.getEpochNumber()))) {
                    store.writeSecret(getName(known.getEpochNumber()), known.encode());
                }
            }
            store.writeSecret(getNextName(previous), proof.encode());
            chain = appendStoredProofs(extended);
        }
        return chain;
    }

    private EpochChain appendStoredProofs(EpochChain known) {
        EpochChain loaded = known;
        for (Bytes encoded; (encoded = store.readSecret(getNextName(loaded))) != null; ) {
            try {
                loaded = loaded.append(EpochProof.decode(encoded), decoder);
            } catch (MalformedException exception) {
                throw new MalformedException("the epoch key directory has an invalid file=%s: %s"
                        .formatted(getNextName(loaded), exception.getMessage()));
            }
        }
        return loaded;
    }

    private static String getNextName(EpochChain known) {
        return getName(known.getNewest().getNumber() + 1);
    }

    private static String getName(int epoch) {
        return "proof-" + epoch;
    }
}
