package org.nauset.simulator.crypto;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.engine.SeededRandom;

/** A key directory in memory. It outlives its validator's processes and data directory. */
public final class SimulatedSecretStore implements SecretStore {
    private final Map<String, Bytes> secrets = new TreeMap<>();
    private final SeededRandom random;
    private boolean isReadOnly;

    public SimulatedSecretStore(SeededRandom random) {
        this.random = random;
    }

    public void setReadOnly(boolean newIsReadOnly) {
        isReadOnly = newIsReadOnly;
    }

    @Override
    public List<String> listNames() {
        return List.copyOf(secrets.keySet());
    }

    @Override
    public @Nullable Bytes readSecret(String name) {
        return secrets.get(name);
    }

    @Override
    public void writeSecret(String name, Bytes value) {
        checkWritable();
        secrets.put(name, value);
    }

    @Override
    public void eraseSecret(String name) {
        checkWritable();
        secrets.remove(name);
    }

    @Override
    public Bytes generateSeed() {
        return random.drawBytes(Ed25519Keys.SEED_SIZE_BYTES);
    }

    private void checkWritable() {
        if (isReadOnly) {
            throw new SecretStoreException("the key directory is read-only", null);
        }
    }
}
