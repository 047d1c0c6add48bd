package org.nauset.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BearerTokenTest {
    private static final String ADDED_TOKEN = "a".repeat(64);

    private Path file;
    private BearerToken token;
    private String generatedToken;

    @BeforeEach
    void createToken(@TempDir Path directory) throws IOException {
        token = BearerToken.readOrCreate(directory);
        file = directory.resolve("token");
        generatedToken = Files.readString(file).strip();
    }

    @Test
    void secondOfTwoConcurrentFirstStartsKeepsTheToken() throws IOException {
        BearerToken.createFile(file.getParent(), file);

        assertThat(isAccepted(Files.readString(file))).isTrue();
    }

    @Test
    void acceptsBothTokensAfterALineIsAppendedToTheGeneratedFile() throws IOException {
        writeFile(ADDED_TOKEN + "\n", StandardOpenOption.APPEND);

        assertThat(List.of(generatedToken, ADDED_TOKEN)).allMatch(this::isAccepted);
    }

    @Test
    void keepsTheTokenOfAFileWithoutALineEndToWhichAnotherIsAppended() throws IOException {
        writeFile(generatedToken, StandardOpenOption.TRUNCATE_EXISTING);
        token = BearerToken.readOrCreate(file.getParent());

        writeFile(ADDED_TOKEN + "\n", StandardOpenOption.APPEND);
        assertThat(isAccepted(generatedToken)).isTrue();

        writeFile(generatedToken + "\r\n" + ADDED_TOKEN, StandardOpenOption.TRUNCATE_EXISTING);
        assertThat(List.of(generatedToken, ADDED_TOKEN)).allMatch(this::isAccepted);
    }

    @Test
    void acceptsAFileThatWasAlsoReadDuringItsWrite() throws IOException {
        writeFile(ADDED_TOKEN.substring(0, 40), StandardOpenOption.TRUNCATE_EXISTING);

        writeFile(ADDED_TOKEN.substring(40) + "\n", StandardOpenOption.APPEND);

        assertThat(isAccepted(ADDED_TOKEN)).isTrue();
    }

    @Test
    void followsAFileWithOneTokenForEachOfManyCallers() throws IOException {
        List<String> tokens =
                IntStream.range(0, 10_000).mapToObj("%064d"::formatted).toList();

        writeFile(String.join("\n", tokens), StandardOpenOption.TRUNCATE_EXISTING);

        assertThat(tokens).allMatch(this::isAccepted);
        assertThat(isAccepted(generatedToken)).isFalse();
    }

    private void writeFile(String text, StandardOpenOption option) throws IOException {
        Files.writeString(file, text, option);
        token.reloadFile(Instant.now());
    }

    private boolean isAccepted(String text) {
        return token.matchesHeader("Bearer " + text);
    }
}
