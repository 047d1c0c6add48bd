package org.nauset.validator.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AsyncOutputStreamTest {
    @Test
    @Timeout(60)
    void dropsWholeMessagesWhileThePipeIsBlockedAndReportsTheirCount() throws IOException {
        String message = "m".repeat(AsyncOutputStream.MAX_QUEUED_BYTES / 2 - 1);
        Pipe pipe = Pipe.open();
        try (PrintStream target = new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8);
                BufferedReader reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8));
                AsyncOutputStream stream = new AsyncOutputStream(target, new ThreadPools(Assertions::fail))) {
            for (int count = 0; count < 5; count++) {
                stream.write((message + "\n").getBytes(UTF_8));
            }

            assertThat(reader.lines().limit(3))
                    .containsExactly(message, "WARN standard error was blocked; droppedMessageCount=3", message);
        }
    }
}
