package org.nauset.protocol.tls;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.fuzz.FuzzSupport;
import org.nauset.protocol.encoding.SampleValues;

/** The input is a certificate as a stranger presents it in a handshake. */
class EndorsementFuzzTest {
    private static final ValidatorTrustManager TRUST_MANAGER = ValidatorTrustManager.createForAnyValidator(
            SampleValues.CONTEXT,
            index -> index < SampleValues.GENESIS.getValidatorCount()
                    ? List.of(SampleValues.GENESIS.members().get(index).validatorPublicKey())
                    : List.of());

    @MethodSource("listCertificates")
    @FuzzTest
    void fuzzEndorsement(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, CertificateException.class, () -> {
            X509Certificate certificate = (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(input));
            TRUST_MANAGER.checkCertificate(certificate);
            assertThat(Endorsement.readFrom(certificate).validatorIndex()).isZero();
        });
    }

    static Stream<byte[]> listCertificates() throws CertificateException {
        return Stream.of(TlsIdentity.generate(SampleValues.CONTEXT, 0, SampleValues.VALIDATOR_KEYS.getFirst())
                .getCertificate()
                .getEncoded());
    }
}
