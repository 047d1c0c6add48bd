package org.nauset.lab.simulation.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SecretStore;
import org.nauset.protocol.encoding.Bytes;

/** Reports each write and erasure as a step of a change of committee. */
record ObservedSecretStore(SecretStore store, Runnable stepListener) implements SecretStore {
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
        store.writeSecret(name, value);
        stepListener.run();
    }

    @Override
    public void eraseSecret(String name) {
        store.eraseSecret(name);
        stepListener.run();
    }

    @Override
    public Bytes generateSeed() {
        return store.generateSeed();
    }
}
