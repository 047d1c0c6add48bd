package org.nauset.protocol.key;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.SecretKeyFile;

/** Where an Ed25519 key is. */
public sealed interface KeySource {
    /** Reads whichever of the settings key_file and key_uri the file has. */
    static KeySource read(ConfigFile file) {
        KeyUri uri = KeyUri.read(file, "key_uri");
        if (uri != null && file.hasKey("key_file")) {
            throw file.createError("key_uri", "replaces key_file; expected only one of them");
        }
        return uri != null ? new HsmKey(uri) : new FileKey(file.getPath("key_file"));
    }

    /** The key in the HSM, or else the file. */
    static KeySource select(@Nullable KeyUri uri, Path file) {
        return uri != null ? new HsmKey(uri) : new FileKey(file);
    }

    /** @throws ConfigException if the key does not exist */
    SigningKey openKey();

    record FileKey(Path file) implements KeySource {
        @Override
        public SigningKey openKey() {
            return Ed25519Keys.createSigningKey(SecretKeyFile.read(file));
        }

        @Override
        public String toString() {
            return file.toString();
        }
    }

    record HsmKey(KeyUri uri) implements KeySource {
        @Override
        public SigningKey openKey() {
            SigningKey key = Hsm.loadImplementation().findSigningKey(uri);
            if (key == null) {
                throw new ConfigException(this + ": the token has no such private Ed25519 key");
            }
            return key;
        }

        @Override
        public String toString() {
            return uri.formatName();
        }
    }
}
