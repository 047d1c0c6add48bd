package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MemoryErrorReporterTest {
    @Test
    void reportsOnlyMemoryErrorsAndForwardsAll() {
        List<Throwable> reportedFailures = new ArrayList<>();
        EmbeddedChannel channel = new EmbeddedChannel(new MemoryErrorReporter(reportedFailures::add));
        OutOfMemoryError error = new OutOfMemoryError("injected");

        for (Throwable failure : List.of(new IOException("reset"), error, new DecoderException(error))) {
            channel.pipeline().fireExceptionCaught(failure);
            assertThatThrownBy(channel::checkException).isSameAs(failure);
        }

        assertThat(reportedFailures).containsExactly(error, error);
    }
}
