package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

/** A cluster that starts before protocol version 4. */
@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class UpgradeTest extends GatewayFixture {
    /** The dump holds the orphan k0, the final k1, the expired k4, the pending k2, and k3 with a requested cancellation. */
    @BeforeEach
    void restoreFormat1Journal() throws Exception {
        replaceCluster(ProtocolRules.FIRST_VERSION);
        try (Gateway earlier = cluster.openGateway(0)) {
            List<Submission> history = new ArrayList<>(List.of(earlier.submit(0, createPayload(0))));
            LongStream.rangeClosed(1, 32).forEach(sequence -> history.add(earlier.cancel(sequence)));
            history.add(earlier.submit(33, createPayload(1)));
            history.add(earlier.submit(34, createPayload(4), Instant.ofEpochSecond(1)));
            history.forEach(FakeCluster::waitForOutcome);
        }
        databases.executeSql(
                "a", Files.readString(product.getFixtureDirectory(1).resolve("journal.sql")));
    }

    @Test
    void instanceLeavesTheJournalUntouchedUntilTheActivation() throws Exception {
        DurableGateway gateway = openUpgradedGateway();
        assertThat(gateway.getStatus().phase()).isEqualTo(Phase.STANDBY);
        assertThat(gateway.getStatus().detail()).contains("protocol_version=4");
        assertRefused(gateway.submit("k5", createPayload(5)), ErrorCode.UNAVAILABLE);
        // The insert fails unless the row has the dump's values.
        databases.executeSql(
                "a",
                "CREATE TABLE probe (value BIGINT CHECK (value = 1)); INSERT INTO probe SELECT generation + format_version FROM nauset_gateway");

        cluster.activateSessionVersion();
        waitForPhase(gateway, Phase.ACTIVE);
        payKeys(gateway, 0, 3);
        assertOrderedOnce(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void journalOfFormat1OpensWhole(boolean arePendingRowsFinal) throws Exception {
        if (arePendingRowsFinal) {
            try (Gateway earlier = cluster.openGateway(0)) {
                FakeCluster.waitForOutcome(earlier.submit(35, createPayload(2)));
                FakeCluster.waitForOutcome(earlier.cancel(36));
            }
        }
        cluster.activateSessionVersion();

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openUpgradedGateway();
            waitForPhase(gateway, Phase.ACTIVE);
            List<DurableSubmission> known = submitKeys(gateway, 0, 5);
            assertThat(known).extracting(DurableSubmission::sequence).containsExactly(0L, 33L, 35L, 36L, 34L);
            assertThat(known)
                    .extracting(submission ->
                            waitForResult(submission.outcome()).status().name())
                    .containsExactly("FINAL", "FINAL", "FINAL", "CANCELLED", "EXPIRED");
            known.forEach(submission -> cluster.getContext()
                    .getVerifier()
                    .verifyReceipt(waitForResult(submission.outcome()).receipt()));
            assertNotFound(gateway, "k5");
            gateway.close();
        }
        assertOrderedOnce(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfAPendingKeyWithAFlippedBitIsRefused(boolean isPendingRowFinal) throws Exception {
        databases.executeSql("a", "UPDATE nauset_pending SET idempotency_key = 'j2' WHERE idempotency_key = 'k2'");
        if (isPendingRowFinal) {
            try (Gateway earlier = cluster.openGateway(0)) {
                FakeCluster.waitForOutcome(earlier.submit(35, createPayload(2)));
            }
        }
        cluster.activateSessionVersion();
        convertJournal();

        wallOffset = Duration.ofHours(1);
        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openUpgradedGateway();
            waitForPhase(gateway, Phase.ACTIVE);
            assertThatThrownBy(() -> waitForResult(gateway.submit("k2", createPayload(2))))
                    .cause()
                    .isInstanceOf(AmbiguousKeyException.class)
                    .hasMessageContaining("pending under idempotency_key=j2");
            assertThat(waitForOutcome(gateway.find("j2")).status()).isEqualTo(Outcome.Status.FINAL);
            gateway.close();
        }
        assertOrderedOnce(3);
    }

    /** A known issue: the row equals an intact one of another key. See journal/bugs/limits-of-the-conversion.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void retryOfAPendingKeyWithTwoFlippedBitsIsPaidOnce() throws Exception {
        databases.executeSql("a", "UPDATE nauset_pending SET idempotency_key = 'h2' WHERE idempotency_key = 'k2'");
        cluster.activateSessionVersion();
        convertJournal();
        DurableGateway gateway = openUpgradedGateway();
        waitForPhase(gateway, Phase.ACTIVE);
        waitForOutcome(gateway.find("h2"));

        waitForOutcome(gateway.submit("k2", createPayload(2)));

        assertOrderedOnce(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void similarKeyWithAnEqualPayloadIsPaidOnceThePendingKeyIsRepeated(boolean isPendingRowFinal) throws Exception {
        if (isPendingRowFinal) {
            try (Gateway earlier = cluster.openGateway(0)) {
                FakeCluster.waitForOutcome(earlier.submit(35, createPayload(2)));
            }
        }
        cluster.activateSessionVersion();
        convertJournal();

        wallOffset = Duration.ofHours(-1);
        DurableGateway first = openUpgradedGateway();
        waitForPhase(first, Phase.ACTIVE);
        assertRefused(first.submit("k6", createPayload(2)), ErrorCode.UNAVAILABLE);
        Outcome repeated = waitForOutcome(first.submit("k2", createPayload(2)));
        first.close();

        DurableGateway second = openUpgradedGateway();
        waitForPhase(second, Phase.ACTIVE);
        Outcome similar = waitForOutcome(second.submit("k6", createPayload(2)));
        assertThat(similar.status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(similar).isNotEqualTo(repeated);
    }

    /** A flipped bit has changed the pending originalKey to storedKey, whose own row is final or pending with an equal payload. */
    @ParameterizedTest
    @CsvSource({"k9, k1, 1", "k7, k3, 3"})
    void keyThatTwoRowsHaveConfirmsNeither(String originalKey, String storedKey, int payloadIndex) throws Exception {
        Bytes payload = createPayload(payloadIndex);
        String literalFormat = product == TestDatabases.Product.SQLITE ? "X'%s'" : "'\\x%s'";
        databases.executeSql(
                "a",
                "UPDATE nauset_pending SET idempotency_key = '%s', payload = %s, payload_digest = %s WHERE sequence = 35"
                        .formatted(
                                storedKey,
                                literalFormat.formatted(payload.toHex()),
                                literalFormat.formatted(EntryLeaf.computePayloadDigest(payload)
                                        .toBytes()
                                        .toHex())));
        try (Gateway earlier = cluster.openGateway(0)) {
            FakeCluster.waitForOutcome(earlier.submit(35, payload));
            FakeCluster.waitForOutcome(earlier.submit(36, createPayload(3)));
        }
        cluster.activateSessionVersion();
        convertJournal();

        wallOffset = Duration.ofHours(1);
        DurableGateway gateway = openUpgradedGateway();
        waitForPhase(gateway, Phase.ACTIVE);
        waitForOutcome(gateway.submit(storedKey, payload));
        assertThatThrownBy(() -> waitForResult(gateway.submit(originalKey, payload)))
                .cause()
                .isInstanceOf(AmbiguousKeyException.class)
                .hasMessageContaining("pending under idempotency_key=" + storedKey);
    }

    @Test
    void keyThatWasRevokedBeforeTheActivationAnswersForItsJournal() throws Exception {
        Receipt revocation = revokeKey(cluster.getGatewayCredentials(0));
        cluster.activateSessionVersion();

        DurableGateway gateway = openUpgradedGateway();
        waitForPhase(gateway, Phase.ACTIVE);
        assertThat(waitForOutcome(gateway.find("k1")).status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(waitForOutcome(gateway.find("k2"))).isEqualTo(new Outcome(Outcome.Status.REVOKED, revocation));
    }

    @Test
    void cancellationAfterABackupOfFormat1RefusesUnknownKeys() throws Exception {
        try (Gateway earlier = cluster.openGateway(0)) {
            FakeCluster.waitForOutcome(earlier.cancel(37));
        }
        cluster.activateSessionVersion();

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openUpgradedGateway();
            waitForPhase(gateway, Phase.ACTIVE);
            assertAmbiguous(gateway, 5);
            assertUnknownOutcome(gateway, 2);
            payKeys(gateway, 0, 2);
            gateway.close();
        }
        assertOrderedOnce(2);
    }

    private void convertJournal() throws Exception {
        try (DurableGateway gateway = openUpgradedGateway()) {
            waitForPhase(gateway, Phase.ACTIVE);
        }
    }

    /** The dump's outcomes are within its retention. */
    private DurableGateway openUpgradedGateway() throws Exception {
        return openGateway(getJournal("a").withKeyRetention(Duration.ofDays(36_500)));
    }
}
