package org.nauset.cli.client;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "abcd\n é\n",
                "abcd\n é",
                "\uFEFFabcd\n\uFEFF é",
                "abcd\n \t\r\n é\n  ",
                "\uFEFFabcd\r\n é\r\n",
                "\uFEFF\r\n\nabcd\r\n\r\n é\n\n"
            })
    void readsTheSameLinesHoweverTheFileWasSaved(String text) throws IOException {
        assertThat(readLines(new ByteArrayInputStream(text.getBytes(UTF_8)))).containsExactly("abcd", " é");
    }

    @Test
    void refusesUtf16AndCrLineEnds() {
        assertThatThrownBy(() -> readLines(new ByteArrayInputStream("\uFEFFa\n".getBytes(UTF_16LE))))
                .hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> readLines(new ByteArrayInputStream("a\rb\r".getBytes(UTF_8))))
                .hasMessageContaining("CR line ends");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE"})
    void refusesAWideEncodingWithoutAMarkBeforeTheFirstLine(Charset charset) {
        for (String text : List.of("a\r\nb\r\n", "支上\n", "海上 100 CNY")) {
            assertThatThrownBy(() -> new LineReader(new ByteArrayInputStream(text.getBytes(charset)), 100).readLine())
                    .hasMessageContaining("UTF-16");
        }
    }

    @Test
    void refusesCrOrNulInAnyLine() {
        assertThatThrownBy(() -> readLines(new ByteArrayInputStream("a\nb\rc\n".getBytes(UTF_8))))
                .hasMessageContaining("line 2 has CR line ends");
        assertThatThrownBy(() -> readLines(new ByteArrayInputStream(("a\n".repeat(5000) + "b\0\n").getBytes(UTF_8))))
                .hasMessageContaining("line 5001 has a NUL byte");
    }

    @Test
    void decodesBase64UpToThePayloadLimit() throws IOException {
        PayloadReader reader = new PayloadReader(
                new ByteArrayInputStream("AAoN/w==\r\n YQ \nAAAAAAA=\npay A\n".getBytes(UTF_8)), true, 4, true);
        assertThat(reader.readPayload().toHex()).isEqualTo("000a0dff");
        assertThat(reader.readPayload().toHex()).isEqualTo("61");
        assertThatThrownBy(reader::readPayload).hasMessage("line 3 has payloadBytes=5; expected at most 4");
        assertThatThrownBy(reader::readPayload).hasMessageStartingWith("line 4 is not standard Base64");
    }

    @Test
    void namesTheLineThatIsTooLong() {
        assertThatThrownBy(() -> readLines(new ByteArrayInputStream("a\n\nabcde\n".getBytes(UTF_8))))
                .hasMessage("line 3 exceeds the limit of 4 bytes");
    }

    @Test
    void stopsReadingAtTheLimit() {
        ByteArrayInputStream input =
                new ByteArrayInputStream("x".repeat(1 << 20).getBytes(UTF_8));
        assertThatThrownBy(() -> readLines(input)).hasMessageContaining("line 1 exceeds");
        assertThat(input.available()).isGreaterThan(1 << 19);
    }

    @Test
    void returnsTheLinesBeforeAnEarlyNulByte() throws IOException {
        LineReader reader =
                new LineReader(new ByteArrayInputStream("pay A 1\npay B 2\npay\0C 3\n".getBytes(UTF_8)), 100);
        assertThat(reader.readLine()).asString().isEqualTo("pay A 1");
        assertThat(reader.readLine()).asString().isEqualTo("pay B 2");
        assertThatThrownBy(reader::readLine).hasMessageContaining("line 3 has a NUL byte");
    }

    private static List<String> readLines(InputStream input) throws IOException {
        LineReader reader = new LineReader(input, 4);
        List<String> lines = new ArrayList<>();
        for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
            lines.add(new String(line, UTF_8));
        }
        return lines;
    }
}
