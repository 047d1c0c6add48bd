package org.nauset.validator.config;

import com.google.common.collect.Streams;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;
import org.nauset.protocol.tls.TlsIdentity;

/**
 * A validator's secret keys.
 *
 * @param genesisShares null for a later member, or once they are erased
 * @param epochKeyDirectory holds the shares and replacement keys of later epochs
 * @param secretStore reads and writes that directory
 */
public record ValidatorCredentials(
        SigningKey validatorKey,
        @Nullable SharePair genesisShares,
        TlsIdentity tlsIdentity,
        Path epochKeyDirectory,
        WrappingSecretStore secretStore,
        SecretWrapper wrapper) {

    /** With an HSM, moves or wraps the secrets from before it. Call it only while no other process runs this validator. */
    public void wrapPlaintextSecrets() {
        KeyUri uri = wrapper.uri();
        if (uri != null) {
            secretStore.importReplacementKeys(uri, validatorKey);
            secretStore.wrapPlaintextSecrets();
        }
    }

    /**
     * The keys that must endorse the validator's certificate. The configured one comes first, for clients of release 0.1.0.
     *
     * @param committees newest first, because the number of keys is limited
     */
    public List<SigningKey> listEndorsingKeys(int validatorIndex, Stream<Committee> committees) {
        EpochSecrets secrets = new EpochSecrets(secretStore, new NativeSignatureSchemes(), validatorKey, null);
        Stream<Bytes> listedKeys = committees
                .flatMap(committee -> Stream.ofNullable(committee.findMember(validatorIndex)))
                .map(Member::validatorPublicKey);
        return Streams.concat(
                        Stream.of(Bytes.wrap(validatorKey.getPublicKey())),
                        listedKeys,
                        secrets.listReplacementKeys().stream())
                .distinct()
                .flatMap(publicKey -> Stream.ofNullable(secrets.findValidatorKey(publicKey)))
                .limit(TlsIdentity.MAX_VALIDATOR_KEY_COUNT)
                .toList();
    }
}
