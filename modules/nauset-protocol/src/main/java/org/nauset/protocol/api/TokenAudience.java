package org.nauset.protocol.api;

import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Genesis;

/**
 * The validator at which an {@link AuthenticationToken} is valid.
 *
 * @param coveredKey the validator public key, so that a captured token expires with it; empty for the genesis file's key
 */
public record TokenAudience(int validatorIndex, Bytes coveredKey) {
    public static TokenAudience create(Genesis genesis, int validatorIndex, Bytes validatorPublicKey) {
        boolean isGenesisKey = validatorIndex < genesis.getValidatorCount()
                && genesis.members().get(validatorIndex).validatorPublicKey().equals(validatorPublicKey);
        return new TokenAudience(validatorIndex, isGenesisKey ? Bytes.EMPTY : validatorPublicKey);
    }
}
