package org.nauset.gateway.internal.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.gateway.internal.migration.EpochHistory;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.Genesis;

/** Journals that release 0.4.0 has written; see checks/gateway/generate_format_3_fixtures.py. */
@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class Format3JournalTest {
    /** The journal has read its open_session and two outcomes. */
    private static final long NEXT_ORDINAL = 3;

    @Parameter
    TestDatabases.Product product;

    private TestDatabases databases;
    private ReceiptVerifier verifier;
    private RequestSecret secret;
    private SqlJournalPort port;

    @BeforeEach
    void readFixture(@TempDir Path directory) throws Exception {
        databases = product.createDatabases(directory);
        Genesis genesis = GenesisFile.read(getFixtureFile("genesis.json"));
        verifier = new ReceiptVerifier(genesis);
        Path secretFile = Files.copy(getFixtureFile("request.secret"), directory.resolve("request.secret"));
        Files.setPosixFilePermissions(secretFile, PosixFilePermissions.fromString("rw-------"));
        secret = new RequestSecret(SecretKeyFile.read(secretFile));
        String dump = Files.readString(getFixtureFile("journal.sql"));
        Digest gatewayId = genesis.initialClients().stream()
                .map(client -> client.computeId())
                .filter(id -> dump.contains("gateway=" + id.toHex()))
                .findFirst()
                .orElseThrow();
        port = new SqlJournalPort(
                databases.getConnector("a"),
                new JournalContext(
                        verifier.getSigningContext().clusterId(),
                        gatewayId,
                        0,
                        secret,
                        new EpochHistory(() -> EpochChain.create(genesis), verifier)));
    }

    @AfterEach
    void closePort() {
        port.close();
    }

    @Test
    void keepsOutcomesPendingRowsAndCounters() throws Exception {
        restoreDump("journal.sql", "");
        // The second take reads format 4.
        for (int takeIndex = 0; takeIndex < 2; takeIndex++) {
            HeldJournal journal = SampleRows.retakeJournal(port);

            assertThat(journal.getState()).isEqualTo(new JournalState(NEXT_ORDINAL, 1, 4, null, null, null));
            assertThat(journal.readPendingRows()).isEqualTo(createPendingRows());
            for (String key : List.of("paid", "expired")) {
                OutcomeRow outcome = findOutcome(journal, key);
                verifier.verifyReceipt(outcome.receipt());
                assertThat(outcome.requestDigest()).isEqualTo(secret.computeRequestDigest(key, createPayload(key)));
                assertThat(outcome.deadline())
                        .isEqualTo(key.equals("paid") ? null : Instant.parse("2001-01-01T00:00:00Z"));
            }
        }
        port.releaseJournal();
        // Release 0.4.0 refuses the journal by this column.
        databases.executeSql(
                "a",
                "CREATE TABLE probe (value INTEGER CHECK (value = 4)); INSERT INTO probe SELECT format_version FROM nauset_gateway");
    }

    @Test
    void repairAtTheMigrationKeepsTheOrdinalOfThePendingRows() throws Exception {
        restoreDump("journal.sql", "DELETE FROM nauset_key_outcomes");

        HeldJournal journal = SampleRows.retakeJournal(port);

        assertThat(journal.getState()).isEqualTo(JournalState.createEmpty(0));
        assertThat(journal.readPendingRows()).isEqualTo(createPendingRows());
    }

    /** A known issue: format 3 stores only the newest of the ordinals behind its refusal, and not which of them were pruned. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void requestsThePrunedReceiptsOfAStoredRefusalAgain() throws Exception {
        restoreDump("refusing.sql", "");

        assertThat(SampleRows.retakeJournal(port).getState().prunedRanges()).isNotEmpty();
    }

    @Test
    void keepsUnknownOutcomesAndTheRefusalOfUnknownKeys() throws Exception {
        restoreDump("refusing.sql", "");
        JournalState state = SampleRows.retakeJournal(port).getState();
        HeldJournal journal = SampleRows.retakeJournal(port);

        assertThat(journal.getState()).isEqualTo(state);
        assertThat(state.unattributedEntries().endMillis())
                .isGreaterThan(Instant.parse("2027-01-01T00:00:00Z").toEpochMilli());
        assertThat(state.unattributedEntries().endOrdinal()).isEqualTo(state.nextOrdinal());
        assertThat(findOutcome(journal, "pending").receipt()).isNull();
        assertThat(findOutcome(journal, "pending").mayRepeat()).isFalse();
    }

    private List<PendingRow> createPendingRows() {
        return List.of(createRow("pending", 2), createRow("cancelled", 3).withCancelRequest());
    }

    private PendingRow createRow(String key, long sequence) {
        Bytes payload = createPayload(key);
        return new PendingRow(key, secret.computeRequestDigest(key, payload), sequence, payload, null, false)
                .withMinOrdinal(NEXT_ORDINAL);
    }

    private OutcomeRow findOutcome(HeldJournal journal, String key) throws JournalException {
        return journal.findOutcomes(List.of(secret.computeKeyDigest(key))).get(0);
    }

    private void restoreDump(String fileName, String furtherSql) throws Exception {
        databases.executeSql("a", Files.readString(getFixtureFile(fileName)) + furtherSql);
    }

    private Path getFixtureFile(String fileName) {
        return product.getFixtureDirectory(3).resolve(fileName);
    }

    private static Bytes createPayload(String key) {
        return Bytes.wrap(("pay " + key).getBytes(StandardCharsets.US_ASCII));
    }
}
