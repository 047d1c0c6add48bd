package org.nauset.admin.ceremony.dkg;

import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;

/** One member's secrets. {@code encryptionSeed} yields one decryption key per dealer. */
public record MemberKeys(SigningKey memberKey, SigningKey validatorKey, Bytes encryptionSeed) {
    Bytes deriveDecryptionKey(int dealerIndex) {
        return Bytes.wrap(HpkeKeys.deriveSeed(encryptionSeed.toByteArray(), dealerIndex));
    }
}
