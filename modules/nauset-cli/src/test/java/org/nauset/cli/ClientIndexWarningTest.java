package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientContext;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.slf4j.LoggerFactory;

/** The client's own module has no logging backend. */
class ClientIndexWarningTest {
    @Test
    void namesEachConfiguredIndexThatIsNoMember() {
        Genesis genesis = DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis();
        NetworkAddress address = new NetworkAddress("127.0.0.1", 7000);
        Logger logger = (Logger) LoggerFactory.getLogger(ClientContext.class);
        ListAppender<ILoggingEvent> events = new ListAppender<>();
        events.start();
        logger.addAppender(events);
        try {
            ClientContext.open(genesis, Map.of(3, address, 22, address), List.of(4, 1), 1)
                    .close();
        } finally {
            logger.detachAppender(events);
        }

        assertThat(events.list)
                .extracting(ILoggingEvent::getFormattedMessage)
                .containsExactly(
                        "validator_addresses has index=22, which is ignored unless a change adds it; the members of epoch=0 are [0, 1, 2, 3]",
                        "preferred_validators has index=4, which is ignored unless a change adds it; the members of epoch=0 are [0, 1, 2, 3]");
    }
}
