package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.grpc.ErrorCode;

/** The validators have pruned receipts that the journal lacks. */
@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class PrunedReceiptsTest extends GatewayFixture {
    @Test
    void prunedReceiptCostsOnlyItsOwnKey() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        withholdKeys(first, 1, 2);
        orderWithheldKey(1);
        pruneHistory();

        DurableGateway second = openActiveGateway("a");
        assertUnknownOutcome(second, 1);
        payKeys(second, 0, 1);
        payKeys(second, 2, 2);
        assertOrderedOnce(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyBelowAPrunedNumberHasAnUnknownOutcomeUnlessItsReceiptFollows(boolean isOrdered) throws Exception {
        withholdKeys(openActiveGateway("a"), 0, 2);
        orderWithheldKey(1);
        pruneHistory();
        if (isOrdered) {
            orderWithheldKey(0);
        }

        DurableGateway second = openActiveGateway("a");
        assertUnknownOutcome(second, 1);
        if (isOrdered) {
            payKeys(second, 0, 1);
        } else {
            assertUnknownOutcome(second, 0);
        }
        assertNotFound(second, "k2");
        assertThat(listOrderedPayloads()).hasSize(isOrdered ? 2 : 1);
    }

    @ParameterizedTest
    @CsvSource({"a, 1, false", "a, 1, true", "a, 3, false", "stale, 1, false"})
    void journalThatWasKilledDuringItsStartsKeepsItsKeysAfterPruning(
            String journalName, int startCount, boolean isAtGapLimit) throws Exception {
        cluster.getLedger().isAtGapLimit = isAtGapLimit;
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        first.close();
        withholdKeys(openActiveGateway(journalName), 1, 2);
        for (int startIndex = 0; startIndex < startCount; startIndex++) {
            interruptStart(journalName, /* isSessionOpened= */ startIndex != 1);
        }
        pruneHistory();

        DurableGateway gateway = openActiveGateway(journalName);
        assertThat(waitForOutcome(gateway.find("k2")).status()).isEqualTo(Outcome.Status.FINAL);
        payKeys(gateway, 0, KEY_COUNT);
        assertOrderedOnce(KEY_COUNT);
    }

    @Test
    void journalSurvivesAStopWhileItsPrunedReceiptIsInDoubt() throws Exception {
        withholdKeys(openActiveGateway("a"), 0, 1);
        orderWithheldKey(0);
        pruneHistory();
        cluster.getValidator(3).crash();
        interruptStart("a", /* isSessionOpened= */ true);

        DurableGateway gateway = openActiveGateway("a");
        assertUnknownOutcome(gateway, 0);
        payKeys(gateway, 1, 1);
        assertOrderedOnce(2);
    }

    /** Each character of interruptedStarts names a journal, in upper case if that start has opened a session. */
    @ParameterizedTest
    @ValueSource(strings = {"", "aB", "aabB", "AaBB", "bbAaaB"})
    void prunedPaymentOfANewerCopyRefusesOnlyUnknownKeys(String interruptedStarts) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        databases.executeBackup("a", "b");
        withholdKeys(first, 1, 1);
        for (int index = 0; index < interruptedStarts.length(); index++) {
            char name = interruptedStarts.charAt(index);
            interruptStart(String.valueOf(Character.toLowerCase(name)), Character.isUpperCase(name));
        }
        pruneHistory();
        DurableGateway second = openActiveGateway("a");
        payKeys(second, 1, 1);
        second.close();
        pruneHistory();

        openActiveGateway("b").close();
        DurableGateway restored = openActiveGateway("b");
        payKeys(restored, 0, 1);
        assertAmbiguous(restored, 1);
        assertAmbiguous(restored, 2);
        databases.executeSql("b", ACCEPT_UNKNOWN_KEYS_SQL);
        waitForResult(submitUntilAccepted(restored, 2).outcome());
        assertOrderedOnce(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedJournalSignsNoRowThatItsReplacementMayHavePaid(boolean isSessionOpened) throws Exception {
        DurableGateway first = openActiveGateway("a");
        databases.executeBackup("a", "replica");
        withholdKeys(first, 0, KEY_COUNT);
        interruptStart("a", isSessionOpened);
        DurableGateway second = openActiveGateway("replica");
        payKeys(second, KEY_COUNT - 1, 1);
        second.close();
        pruneHistory();

        DurableGateway third = openActiveGateway("a");
        IntStream.range(0, KEY_COUNT).forEach(index -> assertUnknownOutcome(third, index));
        assertAmbiguous(third, KEY_COUNT);
        assertThat(listOrderedPayloads()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nauset_pending", "nauset_key_outcomes"})
    void damagedRowWhoseReceiptIsPrunedRefusesUnknownKeys(String table) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        withholdKeys(first, 1, 1);
        orderWithheldKey(1);
        pruneHistory();
        databases.executeSql("a", "UPDATE " + table + " SET key_digest = substr(key_digest, 2)");

        assertAmbiguous(openActiveGateway("a"), table.equals("nauset_pending") ? 1 : 0);
        assertOrderedOnce(2);
    }

    @Test
    void journalAnswersKnownKeysAfterItsRevocationIsPruned() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 1, 1);
        endCensorship(first);
        revokeKey(cluster.getGatewayCredentials(0));
        pruneHistory();

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openActiveGateway("a");
            payKeys(gateway, 0, 1);
            assertRefused(gateway.find("k1"), ErrorCode.PRUNED);
            assertRefused(gateway.submit("k2", createPayload(2)), ErrorCode.PRUNED);
            gateway.close();
        }
    }

    @Test
    void keyGetsItsReceiptIfAValidatorServesItAfterAPrunedRevocation() throws Exception {
        withholdKeys(openActiveGateway("a"), 0, 1);
        orderWithheldKey(0);
        revokeKey(cluster.getGatewayCredentials(0));
        pruneHistory();
        DurableGateway second = openActiveGateway("a");
        assertRefused(second.find("k0"), ErrorCode.PRUNED);
        second.close();
        retainHistory(0);

        DurableGateway third = openActiveGateway("a");
        assertThat(waitForOutcome(third.find("k0")).status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(waitForOutcome(third.submit("k1", createPayload(1))).status())
                .isEqualTo(Outcome.Status.REVOKED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void instanceThatIsCutOffWhileItsEntriesArePrunedResumes(boolean isActive) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        int entryCount = cluster.getLedger().getEntries().size();
        if (!isActive) {
            first.close();
        }
        DurableGateway gateway = isActive ? first : openRecoveringGateway("a");
        setBehavior(Behavior.WITHHOLD);
        if (isActive) {
            submitKeys(gateway, 1, 1);
        }
        waitUntil(() -> cluster.getLedger().getEntries().size() > entryCount);
        pruneHistory();
        setBehavior(Behavior.HONEST);

        // The further entry opens the next session.
        waitUntil(() -> gateway.waitForTermination().isDone()
                || cluster.getLedger().getEntries().size() > entryCount + 1);
        assertThat(gateway.waitForTermination()).isNotDone();
        waitForResult(submitUntilAccepted(gateway, 2).outcome());
        payKeys(gateway, 0, 1);
        assertThat(listOrderedPayloads()).doesNotHaveDuplicates();
    }
}
