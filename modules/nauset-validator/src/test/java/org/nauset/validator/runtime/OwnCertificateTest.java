package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.util.stream.Stream;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.validator.config.TestConfigFiles;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.config.ValidatorCredentials;

class OwnCertificateTest {
    private static final SigningContext CONTEXT = SampleChange.EPOCH.getClusterSigningContext();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usesTheIdentityFileOnlyIfTheReplacementKeyHasEndorsedIt(boolean isOldKeyDeleted) throws IOException {
        Path configFile = TestConfigFiles.writeValidator(directory, SampleChange.CLUSTER, 1, "");
        ValidatorCredentials credentials = ValidatorConfig.read(configFile).credentials();
        EpochChain chain = replaceValidatorKey(credentials);
        if (isOldKeyDeleted) {
            Files.delete(directory.resolve("keys/validator.key"));
        }
        assertThat(readServedCertificate(configFile, chain).getPublicKey())
                .isNotEqualTo(credentials.tlsIdentity().getCertificate().getPublicKey());

        TlsIdentity identity = TlsIdentity.generate(
                CONTEXT,
                1,
                ValidatorConfig.read(configFile)
                        .credentials()
                        .listEndorsingKeys(1, Stream.of(chain.getNewest().committee())));
        identity.write(directory.resolve("keys/tls-2.pem"));
        Files.writeString(configFile, "tls_identity_file = \"keys/tls-2.pem\"\n", StandardOpenOption.APPEND);

        assertThat(readServedCertificate(configFile, chain)).isEqualTo(identity.getCertificate());
    }

    private EpochChain replaceValidatorKey(ValidatorCredentials credentials) {
        EpochSecrets secrets = new EpochSecrets(
                credentials.secretStore(), new NativeSignatureSchemes(), credentials.validatorKey(), null);
        Bytes publicKey =
                Bytes.wrap(secrets.addValidatorKey(credentials.secretStore().generateSeed())
                        .getPublicKey());
        Member member = SampleChange.EPOCH.committee().members().get(1);
        Proposal proposal = new ProposalBuilder(SampleChange.EPOCH.committee(), 0)
                .putMember(member.withKeys(publicKey, member.memberPublicKey()))
                .build();
        EpochChain chain = EpochChain.create(SampleChange.CLUSTER.genesis())
                .appendTrusted(SampleChange.createProof(SampleChange.approveProposal(proposal, 5), 9));
        EpochProofFile.write(directory.resolve("epochs.json"), chain);
        return chain;
    }

    private static X509Certificate readServedCertificate(Path configFile, EpochChain chain) {
        OwnCertificate certificate = new OwnCertificate(ValidatorConfig.read(configFile), CONTEXT);
        certificate.updateCertificate(chain, ChangeState.INITIAL);
        X509ExtendedKeyManager keyManager = certificate.getKeyManager();
        return keyManager.getCertificateChain(keyManager.chooseServerAlias("EC", null, null))[0];
    }
}
