package org.nauset.simulator.cluster;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.encoding.Bytes;

/** Reports each write and erasure as a step of a change of committee, or refuses it. */
record ObservedSecretStore(SecretStore store, BooleanSupplier isWritable, Runnable stepListener)
        implements SecretStore {
    @Override
    public List<String> listNames() {
        return store.listNames();
    }

    @Override
    public @Nullable Bytes readSecret(String name) {
        return store.readSecret(name);
    }

    @Override
    public void writeSecret(String name, Bytes value) {
        checkWritable();
        store.writeSecret(name, value);
        stepListener.run();
    }

    @Override
    public void eraseSecret(String name) {
        checkWritable();
        store.eraseSecret(name);
        stepListener.run();
    }

    @Override
    public Bytes generateSeed() {
        return store.generateSeed();
    }

    private void checkWritable() {
        if (!isWritable.getAsBoolean()) {
            throw new SecretStoreException("the key directory is full", null);
        }
    }
}
