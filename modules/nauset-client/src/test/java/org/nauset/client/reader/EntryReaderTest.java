package org.nauset.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.Gateway;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;

class EntryReaderTest {
    private FakeCluster cluster;
    private Gateway gateway;

    @BeforeEach
    void createBlocks() throws IOException {
        cluster = new FakeCluster(4, 2);
        gateway = cluster.openGateway(1);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 10));
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 10, 10));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"HONEST", "WITHHOLD", "FALSE_NOT_ENROLLED", "FORGE_CHECKPOINT", "ALTER_CONTENT", "SKIP_FIRST"})
    void readsFromInsideABlockDespiteOneLiar(Behavior behavior) {
        cluster.getValidator(0).setBehavior(behavior);
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 1)) {
            assertThat(readEntries(reader, 20))
                    .isEqualTo(cluster.getLedger().getEntries().subList(1, 20));
        }
    }

    @Test
    void readsABlockAboveTheMessageLimitAfterItsSourceCrashes() throws InterruptedException {
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 20)) {
            assertThat(reader.readBlock(Duration.ofMillis(100))).isNull();
            cluster.getValidator(0).crash();
            cluster.setMaxBlockEnvelopes(0);
            for (int index = 0; index < 200; index++) {
                gateway.submit(Bytes.wrap(new byte[32 << 10]));
            }
            FakeCluster.waitUntil(() -> cluster.getValidators().stream()
                            .mapToInt(FakeValidator::getEnvelopeCount)
                            .sum()
                    >= 220);
            cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);
            assertThat(readEntries(reader, 220))
                    .isEqualTo(cluster.getLedger().getEntries().subList(20, 220));
        }
    }

    @Test
    void reportsInvalidDataFromAPinnedValidator() {
        cluster.getValidator(2).setBehavior(Behavior.ALTER_CONTENT);
        try (EntryReader reader = EntryReader.openPinned(cluster.getContext(), cluster.getReaderCredentials(), 0, 2)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageContaining("validatorIndex=2: invalid reply");
        }
    }

    @Test
    void watermarkAdvancesWhileIdleButNeverPassesAnUnreadEntry() {
        Instant cutOff = Instant.now().plusMillis(1);
        cluster.getLedger().certifiesEmptyBlocks = true;
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);
        try (EntryReader stalled = EntryReader.openPinned(cluster.getContext(), cluster.getReaderCredentials(), 19, 0);
                EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            readEntries(reader, 20);
            FakeCluster.waitUntil(() -> reader.getWatermark().isAfter(cutOff));

            assertThat(stalled.readBlock(Duration.ZERO)).isNull();
            FakeCluster.waitUntil(() -> stalled.getStatistics().certifiedPosition() == 20);
            assertThat(stalled.getWatermark()).isEqualTo(Instant.EPOCH);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "WITHHOLD"})
    void explainsATimeoutThatNoFailureHasCaused(Behavior behavior) {
        cluster.getValidator(2).setBehavior(behavior);
        try (EntryReader reader = EntryReader.openPinned(cluster.getContext(), cluster.getReaderCredentials(), 0, 2)) {
            assertThat(reader.readBlock(Duration.ofMillis(100))).isNull();
            assertThat(reader.getLastError()).hasMessageStartingWith("UNAVAILABLE");
        }
    }

    @Test
    void reportsAnIdleClusterOnlyWhileItsCheckpointsAdvance() {
        cluster.getLedger().certifiesEmptyBlocks = true;
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 20)) {
            FakeCluster.waitUntil(() -> reader.readBlock(Duration.ZERO) == null && reader.getLastError() == null);

            cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.CUT_OFF));

            FakeCluster.waitUntil(() -> {
                ClientException error = reader.getLastError();
                return error != null && error.getMessage().startsWith("UNAVAILABLE");
            });
        }
    }

    /** As when a restarted validator shows the last block of a stopped cluster. */
    @Test
    void takesNoOldCheckpointThatArrivesLateForAnIdleCluster() {
        cluster.getLedger().certifiesEmptyBlocks = true;
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 20)) {
            FakeCluster.waitUntil(() -> reader.readBlock(Duration.ZERO) == null && reader.getLastError() == null);
            cluster.getLedger().certifiesEmptyBlocks = false;
            FakeCluster.waitUntil(() -> reader.readBlock(Duration.ZERO) == null && reader.getLastError() != null);

            cluster.getLedger().clockOffsetMillis = -60_000;
            cluster.orderInstruction(0, Attributes.NONE);

            assertThat(reader.readBlock(FakeCluster.TIMEOUT)).isNotNull();
            for (int pollIndex = 0; pollIndex < 20; pollIndex++) {
                assertThat(reader.readBlock(Duration.ofMillis(100))).isNull();
                assertThat(reader.getLastError()).isNotNull();
            }
        }
    }

    @Test
    void refusesAPositionBeyondTheEndForGood() {
        cluster.getLedger().certifiesEmptyBlocks = true;
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 21)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("NOT_FOUND: the first position=21 exceeds the end at position=20");
            assertThat(reader.getWatermark()).isEqualTo(Instant.EPOCH);

            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 20, 2));
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT)).hasMessageStartingWith("NOT_FOUND");
        }
    }

    @Test
    void acceptsAPositionBeyondTheEndOfALaggingValidator() {
        cluster.getValidator(0).setBehavior(Behavior.CUT_OFF);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 20, 2));
        cluster.getLedger().certifiesEmptyBlocks = true;
        try (EntryReader reader = EntryReader.openPinned(cluster.getContext(), cluster.getReaderCredentials(), 21, 0)) {
            assertThat(reader.readBlock(Duration.ofSeconds(3))).isNull();
            FakeCluster.waitUntil(() -> String.valueOf(reader.getLastError()).contains("no quorum has confirmed"));

            cluster.getValidator(0).setBehavior(Behavior.HONEST);
            assertThat(readEntries(reader, 22)).hasSize(1);
        }
    }

    @Test
    void reportsAnIdleClusterAlthoughItsSourceFailsEveryStatus() {
        cluster.getLedger().certifiesEmptyBlocks = true;
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            readEntries(reader, 20);
            FakeCluster.waitUntil(() -> reader.getStatistics().connectionCount() == 4);
            cluster.getValidator(reader.getStatistics().sourceIndex())
                    .failingStatusCount
                    .set(Integer.MAX_VALUE);

            FakeCluster.waitUntil(() -> reader.getStatistics().connectionCount() == 3
                    && reader.readBlock(Duration.ZERO) == null
                    && reader.getLastError() == null);
        }
    }

    @Test
    void reportsAKeyThatIsNotEnrolled() {
        Credentials unknown = Credentials.create(CallerRole.READER, 0, new byte[32]);
        try (EntryReader reader = EntryReader.open(cluster.getContext(), unknown, 0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT)).hasMessageStartingWith("NOT_ENROLLED");
        }
    }

    @Test
    void reportsItsSourceAndTheCertifiedPosition() {
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            readEntries(reader, 20);
            FakeCluster.waitUntil(() -> reader.getStatistics().lagMillis() == 0
                    && reader.getStatistics().streamCount() == 1);
            ReaderStatistics statistics = reader.getStatistics();
            assertThat(statistics.certifiedPosition()).isEqualTo(20);
            assertThat(statistics.sourceIndex()).isPositive();
            assertThat(statistics.raceCount()).isPositive();
            assertThat(statistics.bufferedBytes()).isZero();
        }
    }

    @Test
    void findsTheOneValidatorThatRetainsAPosition() {
        cluster.getValidators().subList(0, 3).forEach(validator -> validator.setFirstRetainedPosition(10));
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            assertThat(readEntries(reader, 20)).isEqualTo(cluster.getLedger().getEntries());
        }
    }

    @Test
    void reportsAPositionThatEveryValidatorHasDeleted() {
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(10));
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT)).hasMessageStartingWith("PRUNED");
        }
    }

    @Test
    void namesASilentSourceThatMayHoldAPosition() {
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(10));
        cluster.getValidator(0).setBehavior(Behavior.SILENT);
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining("validatorIndexes=[0] have not answered");
        }
    }

    @Test
    void namesAValidatorThatWithholdsAPosition() {
        cluster.getValidators().subList(1, 4).forEach(validator -> validator.setFirstRetainedPosition(10));
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining("validatorIndexes=[0] have not answered");
        }
    }

    @Test
    void namesAValidatorThatSendsAPositionByteByByte() {
        cluster.getLedger().certifiesEmptyBlocks = true;
        cluster.getValidators().subList(1, 4).forEach(validator -> validator.setFirstRetainedPosition(10));
        cluster.getValidator(0).slowChunkBytes = 1;
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining("validatorIndexes=[0] have not answered");
        }
    }

    /** The block takes 12 s. */
    @Test
    void readsFromTheOnlyArchiveOverASlowLink() throws IOException {
        try (FakeCluster slowCluster = new FakeCluster(4, 1)) {
            FakeCluster.waitForOutcome(slowCluster.openGateway(0).submit(Bytes.wrap(new byte[32 << 10])));
            slowCluster.getLedger().certifiesEmptyBlocks = true;
            slowCluster.getValidators().subList(1, 4).forEach(validator -> validator.setFirstRetainedPosition(1));
            slowCluster.getValidator(0).slowChunkBytes = 8 << 10;

            try (EntryReader reader =
                    EntryReader.open(slowCluster.getContext(), slowCluster.getReaderCredentials(), 0)) {
                assertThat(readEntries(reader, 1))
                        .isEqualTo(slowCluster.getLedger().getEntries());
            }
        }
    }

    @Test
    void namesTwoValidatorsThatWithholdAPosition() throws IOException {
        try (FakeCluster largeCluster = new FakeCluster(7, 1)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(largeCluster.openGateway(0), 0, 1));
            largeCluster.getValidators().subList(0, 2).forEach(validator -> validator.setBehavior(Behavior.WITHHOLD));
            largeCluster.getValidators().subList(2, 7).forEach(validator -> validator.setFirstRetainedPosition(1));

            try (EntryReader reader =
                    EntryReader.open(largeCluster.getContext(), largeCluster.getReaderCredentials(), 0)) {
                assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                        .hasMessageStartingWith("UNAVAILABLE")
                        .hasMessageContaining("validatorIndexes=[0, 1] have not answered");
            }
        }
    }

    @Test
    void namesTwoValidatorsThatLagBehindADeletedPosition() throws IOException {
        try (FakeCluster largeCluster = new FakeCluster(7, 1)) {
            largeCluster.getValidators().subList(5, 7).forEach(validator -> validator.setBehavior(Behavior.CUT_OFF));
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(largeCluster.openGateway(0), 0, 1));
            largeCluster.getValidators().subList(0, 5).forEach(validator -> validator.setFirstRetainedPosition(1));

            try (EntryReader reader =
                    EntryReader.open(largeCluster.getContext(), largeCluster.getReaderCredentials(), 0)) {
                assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                        .hasMessageStartingWith("UNAVAILABLE")
                        .hasMessageContaining("validatorIndexes=[5, 6] have not answered");
            }
        }
    }

    /** A validator with a new disk knows no enrolled key until it has caught up. */
    @Test
    void keepsWaitingWhileValidatorsLoseTheirRegistriesInTurn() {
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            readEntries(reader, 20);
            for (FakeValidator validator : cluster.getValidators()) {
                FakeCluster.waitUntil(() -> reader.getStatistics().connectionCount() == 4);
                validator.setBehavior(Behavior.FALSE_NOT_ENROLLED);
                FakeCluster.waitUntil(() -> reader.getStatistics().connectionCount() == 3);
                validator.setBehavior(Behavior.HONEST);
            }

            assertThat(reader.readBlock(Duration.ZERO)).isNull();
        }
    }

    @Test
    void throwsAfterItIsClosed() {
        EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0);
        readEntries(reader, 1);
        reader.close();
        assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT)).hasMessage("UNAVAILABLE: the reader is closed");
    }

    @Test
    void smallEntriesCountWithTheirObjectsAgainstTheBuffer() throws Exception {
        try (FakeCluster smallCluster = new FakeCluster(4, 1);
                EntryReader reader =
                        EntryReader.open(smallCluster.getContext(), smallCluster.getReaderCredentials(), 0)) {
            smallCluster.orderInstruction(0, Attributes.NONE);
            assertThat(reader.readBlock(FakeCluster.TIMEOUT)).isNotNull();
            smallCluster.orderEnvelope(Envelope.createUnsigned(
                    new EnvelopeHeader(
                            WireFormat.V4,
                            EntryKind.INSTRUCTION,
                            false,
                            smallCluster.getGatewayCredentials(0).getClientId()),
                    1,
                    Collections.nCopies(100, Bytes.EMPTY),
                    Collections.nCopies(100, Attributes.NONE)));

            FakeCluster.waitUntil(() -> reader.getStatistics().certifiedPosition() == 101
                    && reader.getStatistics().bufferedBytes() > 5000);

            assertThat(reader.getStatistics().bufferedBytes()).isGreaterThan(100 * 240);
        }
    }

    private static List<Entry> readEntries(EntryReader reader, long endPosition) {
        List<Entry> entries = new ArrayList<>();
        while (reader.getNextPosition() < endPosition) {
            EntryBlock block = reader.readBlock(FakeCluster.TIMEOUT);
            assertThat(block).isNotNull();
            entries.addAll(block.entries());
        }
        return entries;
    }
}
