package org.nauset.protocol.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.encoding.Bytes;

class KeyUriTest {
    private static final Path DIRECTORY = Path.of("/etc/nauset");

    @Test
    void decodesAndEncodesEveryAttribute() {
        KeyUri uri = KeyUri.parse(
                "pkcs11:model=SoftHSM%20v2;token=Z%C3%BCrich+1;id=%00%FF;object=a%3Bb;type=private?module-path=/lib/p%26q.so&pin-source=pin",
                DIRECTORY);

        KeyUri.Token token = new KeyUri.Token(
                Map.of("model", "SoftHSM v2", "token", "Zürich+1"), Path.of("/lib/p&q.so"), DIRECTORY.resolve("pin"));
        assertThat(uri).isEqualTo(new KeyUri(token, "a;b", Bytes.parseHex("00ff")));
        assertThat(KeyUri.parse(uri.toString(), Path.of("/elsewhere"))).isEqualTo(uri);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/etc/nauset/pin", "file:/etc/nauset/pin", "file:///etc/nauset/pin", "file:pin"})
    void acceptsEachSpellingOfThePinFile(String pinSource) {
        assertThat(KeyUri.parse("pkcs11:object=a?module-path=m&pin-source=" + pinSource, DIRECTORY)
                        .token()
                        .pinFile())
                .isEqualTo(DIRECTORY.resolve("pin"));
    }

    @ParameterizedTest
    @CsvSource({
        "file:7351, no PKCS#11 URI",
        "pkcs11:object=a?module-path=m&pin-value=7351, has pin-value",
        "pkcs11:object=a;pin-value=7351?module-path=m&pin-source=p, has pin-value",
        "pkcs11:object=a?module-path=m&pin-source=p;pin-value=7351, has pin-value",
        "pkcs11:object=a?module-path=m&pin=7351, attribute \"pin\"",
        "pkcs11:object=a?module-path=m&7351, unsupported attribute",
        "pkcs11:object=a;module-path=m?pin-source=p, before the",
        "pkcs11:token=t?module-path=m&pin-source=p, selects no key",
        "pkcs11:object=a;object=b?module-path=m&pin-source=p, repeated attribute object",
        "pkcs11:object=a;type=cert?module-path=m&pin-source=p, type=private",
        "pkcs11:object=a%7?module-path=m&pin-source=p, percent-encoding",
        "pkcs11:object=a, module-path=FILE"
    })
    void namesTheErrorWithoutThePin(String text, String expectedMessage) {
        assertThatThrownBy(() -> KeyUri.parse(text, DIRECTORY))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("7351");
    }

    @Test
    void namesTheMissingModule() {
        KeySource key = new KeySource.HsmKey(KeyUri.parse("pkcs11:object=a?module-path=m&pin-source=p", DIRECTORY));

        assertThatThrownBy(key::openKey).hasMessageContaining("nauset-pkcs11");
    }
}
