package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.validator.config.DirectorySecretStore;
import org.nauset.validator.config.TestConfigFiles;
import org.nauset.validator.config.ValidatorConfig;
import org.slf4j.LoggerFactory;

/** The warning of a validator that starts without its data directory. No peer runs. */
class RecoveryWarningTest {
    /** The quorum of the genesis is 5 of 7, and that of epoch 1 is 6 of 8. */
    @Test
    void warningNamesNoGenesisQuorumAfterTheCommitteeHasGrown(@TempDir Path directory) throws IOException {
        Path configFile = TestConfigFiles.writeValidator(
                directory, SampleChange.CLUSTER, 0, """
                metrics_listen_address = "%s"
                min_free_disk_bytes = 0
                """.formatted(TestSupport.findFreeAddress()));
        Proposal proposal = new ProposalBuilder(SampleChange.EPOCH.committee(), 0)
                .putMember(SampleChange.createMember(7))
                .build();
        new DirectorySecretStore(directory.resolve("keys/epochs"))
                .writeSecret(
                        "proof-1",
                        SampleChange.createProof(SampleChange.approveProposal(proposal, 7), 10)
                                .encode());
        Logger logger = (Logger) LoggerFactory.getLogger(Validator.class);
        ListAppender<ILoggingEvent> events = new ListAppender<>();
        events.start();
        logger.addAppender(events);
        logger.setLevel(Level.WARN);
        try {
            Validator.start(ValidatorConfig.read(configFile), ValidatorExtensions.NONE)
                    .close();
        } finally {
            logger.setLevel(null);
            logger.detachAppender(events);
        }

        assertThat(events.list)
                .extracting(ILoggingEvent::getFormattedMessage)
                .noneMatch(message -> message.contains("quorumSize=5"));
    }
}
