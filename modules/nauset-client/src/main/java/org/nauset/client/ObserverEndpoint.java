package org.nauset.client;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.NetworkAddress;

/**
 * The observer that a reader uses instead of the validators.
 *
 * @param publicKey the observer's reader key, which endorses its TLS certificate
 */
public record ObserverEndpoint(NetworkAddress address, Bytes publicKey) {
    /** Returns null if file names no observer. */
    static @Nullable ObserverEndpoint read(ConfigFile file, @Nullable CallerRole role) {
        if (!file.hasKey("observer_address") && !file.hasKey("observer_public_key")) {
            return null;
        }
        NetworkAddress address = file.getAddress("observer_address");
        String publicKey = file.getString("observer_public_key");
        if (!publicKey.matches("[0-9a-fA-F]{64}")) {
            throw file.createError("observer_public_key", "is malformed; expected 64 hexadecimal digits");
        }
        if (role != CallerRole.READER) {
            throw file.createError(
                    "observer_address", "needs role = \"reader\", because an observer accepts no submission");
        }
        for (String key : List.of("validator_addresses", "preferred_validators")) {
            if (file.hasKey(key)) {
                throw file.createError(key, "has no effect with observer_address");
            }
        }
        return new ObserverEndpoint(address, Bytes.parseHex(publicKey.toLowerCase(Locale.ROOT)));
    }
}
