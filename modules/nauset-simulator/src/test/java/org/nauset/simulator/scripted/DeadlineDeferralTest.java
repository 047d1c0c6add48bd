package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.genesis.ClientIdentity;

/** No choice of deadlines keeps an envelope queued for longer than block time needs to reach the start of its deferral. */
class DeadlineDeferralTest {
    private static final int LIFETIME_MILLIS = 2000;
    private static final int INSTRUCTIONS_PER_ENVELOPE = 256;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> script.delayModel = (_, _) -> 40_000);
    private long nextSequence;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void instructionsBecomeFinalAgainAfterAPauseAsLongAsTheirLifetime(boolean isOrdered) {
        cluster.waitForHeight(10);
        cluster.pauseRounds();
        runLoad(isOrdered, LIFETIME_MILLIS);
        cluster.resumeRounds();
        runLoad(isOrdered, 2000);
        long firstSequence = nextSequence;

        runLoad(isOrdered, 4000);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(40)))
                .filteredOn(entry -> entry.sequence() >= firstSequence)
                .hasSize((int) (nextSequence - firstSequence))
                .noneMatch(Entry::isExpiry);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadlinesThatKeepPassingDeferTheirEnvelopesOnce(boolean isOrdered) {
        cluster.waitForHeight(10);

        submitDenseDeadlines(isOrdered, 5000);
        cluster.runFor(2000);

        assertThat(cluster.getProcess(0).getQueueStatistics().outstandingCount())
                .isZero();
        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(1)))
                .hasSize((int) nextSequence)
                .filteredOn(entry -> entry.sequence() == 0)
                .singleElement()
                .matches(Entry::isExpiry);
    }

    @Test
    void revocationBehindItsSubjectsDeadlinesIsFinalBeforeItsMemberKeyIsReplaced() {
        ScriptedChanges changes = new ScriptedChanges(cluster);
        ClientIdentity gateway = cluster.getGateway();
        cluster.waitForHeight(10);
        submitDenseDeadlines(/* isOrdered= */ true, 5000);

        cluster.submitEnvelope(
                0,
                cluster.recordSigned(
                        gateway,
                        Envelope.signRegistration(
                                cluster.getSigningContext(),
                                cluster.keys.memberKeys().get(gateway.memberIndex()),
                                EntryKind.REVOCATION,
                                gateway)));
        cluster.runFor(1500);
        changes.changeCommittee(proposal -> proposal.putMember(
                changes.consortium.replaceKeys(gateway.memberIndex(), /* replacesMemberKey= */ true)));
        changes.waitForVoters(0, 1, 2, 3);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(1)))
                .anyMatch(entry -> entry.kind() == EntryKind.REVOCATION);
    }

    private void runLoad(boolean isOrdered, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            submitEnvelope(isOrdered, LongStream.of(getWallMillis() + LIFETIME_MILLIS));
            cluster.runFor(10);
        }
    }

    /** Each envelope has a deadline in every part of durationMillis. */
    private void submitDenseDeadlines(boolean isOrdered, int durationMillis) {
        int envelopeCount = 8;
        long stepMillis = durationMillis / INSTRUCTIONS_PER_ENVELOPE;
        IntStream.range(0, envelopeCount)
                .forEach(index -> submitEnvelope(
                        isOrdered,
                        LongStream.iterate(
                                        getWallMillis() + index * stepMillis / envelopeCount,
                                        deadlineMillis -> deadlineMillis + stepMillis)
                                .limit(INSTRUCTIONS_PER_ENVELOPE)));
    }

    private void submitEnvelope(boolean isOrdered, LongStream deadlinesMillis) {
        List<Attributes> attributes =
                deadlinesMillis.mapToObj(Attributes.NONE::withDeadlineMillis).toList();
        Envelope envelope = Envelope.createUnsigned(
                        new EnvelopeHeader(
                                WireFormat.NEWEST,
                                EntryKind.INSTRUCTION,
                                isOrdered,
                                cluster.getGateway().computeId()),
                        nextSequence,
                        Collections.nCopies(attributes.size(), Bytes.EMPTY),
                        attributes)
                .copyWithSignature(
                        cluster.getSigningContext(), cluster.keys.gatewayKeys().getFirst());
        nextSequence = envelope.getEndSequence();
        cluster.submitEnvelope(0, cluster.recordSigned(cluster.getGateway(), envelope));
    }

    private long getWallMillis() {
        return cluster.getProcess(0).getWallMillis();
    }
}
