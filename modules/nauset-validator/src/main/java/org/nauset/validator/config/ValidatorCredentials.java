package org.nauset.validator.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.tls.TlsIdentity;

/**
 * A validator's secret keys.
 *
 * @param genesisShares null for a later member, or once the operator has destroyed them
 * @param epochKeyDirectory holds the shares and replacement keys of later epochs
 */
public record ValidatorCredentials(
        SigningKey validatorKey, @Nullable SharePair genesisShares, TlsIdentity tlsIdentity, Path epochKeyDirectory) {}
