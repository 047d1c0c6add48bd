package org.nauset.validator.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.key.SecretWrapper;
import org.nauset.protocol.tls.TlsIdentity;

/**
 * A validator's secret keys.
 *
 * @param genesisShares null for a later member, or once the operator has destroyed them
 * @param epochKeyDirectory holds the shares and replacement keys of later epochs
 * @param secretStore reads and writes that directory
 */
public record ValidatorCredentials(
        SigningKey validatorKey,
        @Nullable SharePair genesisShares,
        TlsIdentity tlsIdentity,
        Path epochKeyDirectory,
        GenesisShareFiles shareFiles,
        WrappingSecretStore secretStore,
        SecretWrapper wrapper) {

    /** With an HSM, wraps the files from before it. Call it only while no other process runs this validator. */
    public void wrapPlaintextSecrets() {
        if (wrapper.uri() != null) {
            shareFiles.wrapPlaintextFiles(wrapper);
            secretStore.wrapPlaintextSecrets();
        }
    }
}
