package org.nauset.validator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.version.ProtocolRules;

final class SubmissionQueueTest {
    private static final Genesis GENESIS =
            DealtCluster.dealLocalCluster(16, 1, new Random(1)).genesis();
    private static final int OWN_INDEX = 15;
    private static final int UNIT_ENVELOPES = GENESIS.parameters().maxUnitEnvelopes();

    private final FakeAncestry ancestry = new FakeAncestry();
    private final ManualClock clock = new ManualClock();
    private final TestEnvelopes envelopes = new TestEnvelopes();
    private final AtomicInteger wakeUpCount = new AtomicInteger();
    private final List<Long> latencies = new ArrayList<>();
    private final List<EnvelopeOutcome> outcomes = new ArrayList<>();
    private final SubmissionQueue queue =
            new SubmissionQueue(GENESIS, OWN_INDEX, clock, wakeUpCount::incrementAndGet, latencies::add);

    @Test
    void stoppedCreatorsLeaveTheirSignatureBudgetToTheOthers() {
        int validatorCount = GENESIS.createCommittee().getValidatorCount();
        queue.recordVerificationWork(10_000_000_000L);
        queue.updateLoad(new ClusterLoad(199_000, 0, 0, 0));
        double budgetCost = (double) queue.getStatistics().unitBudgetCost();

        queue.updateLoad(new ClusterLoad(0, 0, 0, 0, 1, false, Long.MAX_VALUE));

        assertThat(queue.getStatistics().unitBudgetCost() / budgetCost)
                .isCloseTo(validatorCount / (validatorCount - 1.0), Offset.offset(0.01));
    }

    @Test
    void wakesUpOnlyWhenItBecomesNonEmpty() {
        submitEnvelopes(0, 3);
        assertThat(wakeUpCount).hasValue(1);
        assertThat(queue.takeEnvelopes(ancestry)).hasSize(3);
        assertThat(queue.isEmpty()).isTrue();
        submitEnvelopes(0, 1);
        assertThat(wakeUpCount).hasValue(2);
    }

    @Test
    void appliesTheMembersAndLimitsOfANewEpochToRequeuedEnvelopes() {
        assertThat(submitEnvelopes(0, 5)).isEqualTo(5);
        List<Envelope> unordered = queue.takeEnvelopes(ancestry);
        ProposalBuilder proposal = new ProposalBuilder(GENESIS.createCommittee(), 0).removeMember(1);
        IntStream.range(16, 65).mapToObj(SampleChange::createMember).forEach(proposal::putMember);
        ProtocolParameters parameters = ProtocolParameters.createDefaults(64);
        queue.setCommittee(proposal.build().committee());
        queue.requeueEnvelopes(unordered);

        assertThat(queue.takeEnvelopes(ancestry)).isEqualTo(unordered);
        for (int gateway = 0; gateway < 2000; gateway++) {
            assertThat(submitEnvelope(envelopes.createEnvelope(64, gateway, 0, 1, 10)))
                    .isEqualTo(AdmissionResult.ACCEPTED);
        }
        assertThat(queue.takeEnvelopes(ancestry)).hasSize(parameters.maxUnitEnvelopes());
    }

    @Test
    void checksAMemberSignatureAgainInALaterEpochHoweverManyUnitsHavePassed() {
        Envelope stale = envelopes.createRevocation(0, 0);
        Envelope valid = envelopes.createRevocation(1, 0);
        clock.advanceTime(1);
        queue.submitEnvelope(stale, 0, _ -> true, (_, outcome) -> outcomes.add(outcome));
        queue.submitEnvelope(valid, 1, _ -> true, (_, _) -> {});
        startNextEpoch();
        ancestry.invalidEnvelopes.add(stale);
        ancestry.maxAcceptedMillis = clock.getMonotonicMillis() - 1;
        IntStream.range(0, 2000)
                .forEach(_ -> assertThat(queue.takeEnvelopes(ancestry)).isEmpty());
        ancestry.maxAcceptedMillis = Long.MAX_VALUE;

        assertThat(queue.takeEnvelopes(ancestry)).containsExactly(valid);
        assertThat(outcomes).containsExactly(EnvelopeOutcome.BAD_SIGNATURE);
        assertThat(queue.getStatistics().outstandingCount()).isOne();
    }

    @Test
    void checksAMemberSignatureAgainIfTheEpochChangedDuringItsCheck() {
        Envelope stale = envelopes.createRevocation(0, 0);
        ancestry.invalidEnvelopes.add(stale);

        queue.submitEnvelope(
                stale,
                0,
                _ -> {
                    startNextEpoch();
                    return true;
                },
                (_, outcome) -> outcomes.add(outcome));

        assertThat(queue.takeEnvelopes(ancestry)).isEmpty();
        assertThat(outcomes).containsExactly(EnvelopeOutcome.BAD_SIGNATURE);
    }

    @Test
    void acceptsARevocationWhileGatewaysFillTheirMembersShare() {
        for (int gateway = 0;
                submitEnvelope(envelopes.createEnvelope(0, gateway, 0, 1, 30_000)) == AdmissionResult.ACCEPTED; ) {
            gateway++;
        }
        for (int gateway = 100_000;
                submitEnvelope(envelopes.createEnvelope(0, gateway, 0, 1, 0)) == AdmissionResult.ACCEPTED; ) {
            gateway++;
        }

        assertThat(queue.submitEnvelope(envelopes.createRevocation(0, 0), 0, _ -> true, (_, _) -> {}))
                .isEqualTo(AdmissionResult.ACCEPTED);
        assertThat(queue.submitEnvelope(envelopes.createRevocation(0, 1), 0, _ -> true, (_, _) -> {}))
                .isEqualTo(AdmissionResult.OVERLOADED);
    }

    @Test
    void spreadsTheEnvelopesOfAStallOverSixUnits() {
        queue.takeEnvelopes(ancestry);
        IntStream.range(0, 80)
                .forEach(gateway -> submitEnvelope(envelopes.createEnvelope(OWN_INDEX, gateway, 0, 1, 5000)));
        clock.advanceTime(2000);

        assertThat(IntStream.range(0, 7).map(_ -> queue.takeEnvelopes(ancestry).size()))
                .containsExactly(10, 12, 13, 14, 15, 16, 0);
    }

    @Test
    void dropsDuplicateUntilCompletionAndNotifiesEachSubmitterOnce() {
        Envelope envelope = envelopes.createEnvelope(0, 0, 1, 10);
        Envelope copy = Envelope.decode(Bytes.wrap(envelope.getEncoded().toByteArray()));
        List<String> notifications = new ArrayList<>();
        OutcomeListener first = (_, outcome) -> notifications.add("first " + outcome);
        OutcomeListener second = (_, outcome) -> notifications.add("second " + outcome);
        assertThat(queue.submitEnvelope(envelope, 0, _ -> true, first)).isEqualTo(AdmissionResult.ACCEPTED);
        assertThat(queue.submitEnvelope(copy, 0, _ -> false, first)).isEqualTo(AdmissionResult.DUPLICATE);
        List<Envelope> taken = queue.takeEnvelopes(ancestry);
        assertThat(queue.submitEnvelope(copy, 0, _ -> false, second)).isEqualTo(AdmissionResult.DUPLICATE);
        clock.advanceTime(400);
        queue.completeEnvelopes(taken, List.of(EnvelopeOutcome.OUT_OF_ORDER));
        assertThat(notifications).containsExactly("first OUT_OF_ORDER", "second OUT_OF_ORDER");
        assertThat(latencies).containsExactly(400L);
        assertThat(queue.getStatistics().outstandingCost()).isZero();
        assertThat(queue.submitEnvelope(copy, 0, _ -> true, first)).isEqualTo(AdmissionResult.ACCEPTED);
    }

    @Test
    void verifiesAlteredEnvelopeThatReusesSignature() {
        Envelope envelope = envelopes.createEnvelope(0, 0, 1, 10);
        byte[] altered = envelope.getEncoded().toByteArray();
        altered[altered.length - Envelope.SIGNATURE_BYTES - 1]++;
        submitEnvelope(envelope);
        assertThat(queue.submitEnvelope(Envelope.decode(Bytes.wrap(altered)), 0, _ -> false, (_, _) -> {}))
                .isEqualTo(AdmissionResult.BAD_SIGNATURE);
    }

    @Test
    void admitsMembersUpToTheirMaxMinShare() {
        int capacity = submitEnvelopes(0, Integer.MAX_VALUE);
        assertThat(submitEnvelopes(1, 100)).isEqualTo(100);
        assertThat(submitEnvelopes(2, Integer.MAX_VALUE)).isEqualTo((capacity - 100) / 2);
        assertThat(submitEnvelopes(0, 1)).isZero();
    }

    @Test
    void reservesTheUnitsForTheOwnMember() {
        int capacity = submitEnvelopes(0, Integer.MAX_VALUE);
        assertThat(capacity).isGreaterThanOrEqualTo(8 * UNIT_ENVELOPES);
        assertThat(submitEnvelopes(OWN_INDEX, Integer.MAX_VALUE)).isGreaterThan(capacity * 95 / 100);
        assertThat(queue.takeEnvelopes(ancestry))
                .filteredOn(envelope -> TestEnvelopes.getMemberIndex(envelope) == OWN_INDEX)
                .hasSizeGreaterThan(UNIT_ENVELOPES * 95 / 100);
    }

    @Test
    void admitsAnotherGatewayOfAMemberAboveItsShareUpToHalfTheMean() {
        int busyCount = submitEnvelopes(0, Integer.MAX_VALUE);
        int count = 0;
        while (queue.submitEnvelope(envelopes.createEnvelope(1, count, 1, 100), 0, _ -> true, (_, _) -> {})
                == AdmissionResult.ACCEPTED) {
            count++;
        }
        assertThat(count).isEqualTo(busyCount / 3 + 1);
        assertThat(submitEnvelopes(0, 1)).isZero();
    }

    @Test
    void includesLightMemberInNextUnitDespiteBacklog() {
        submitEnvelopes(0, 3 * UNIT_ENVELOPES);
        queue.takeEnvelopes(ancestry);
        submitEnvelopes(1, UNIT_ENVELOPES / 2);
        assertThat(queue.takeEnvelopes(ancestry))
                .hasSize(UNIT_ENVELOPES)
                .filteredOn(envelope -> TestEnvelopes.getMemberIndex(envelope) == 1)
                .hasSize(UNIT_ENVELOPES / 2);
    }

    @Test
    void keepsArrivalOrderWhenUnitsAreRequeued() {
        int envelopeCount = submitEnvelopes(0, 2 * UNIT_ENVELOPES + 5);
        List.of(queue.takeEnvelopes(ancestry), queue.takeEnvelopes(ancestry)).forEach(queue::requeueEnvelopes);
        List<Long> sequences = new ArrayList<>();
        while (!queue.isEmpty()) {
            queue.takeEnvelopes(ancestry).forEach(envelope -> sequences.add(envelope.getFirstSequence()));
        }
        assertThat(sequences).hasSize(envelopeCount).isSorted();
    }

    @Test
    void takesNoMoreThanASaturatedUplinkAllows() {
        submitEnvelopes(0, 3);

        queue.updateLoad(new ClusterLoad(0, 0, 0, 0).withMaxTakenBytes(0));
        assertThat(queue.takeEnvelopes(ancestry)).isEmpty();
        queue.updateLoad(new ClusterLoad(0, 0, 0, 0).withMaxTakenBytes(1));
        assertThat(queue.takeEnvelopes(ancestry)).hasSize(1);
    }

    @Test
    void requeuesOnlyOnePartOfASplitList() {
        submitEnvelopes(0, 3);
        List<Envelope> taken = queue.takeEnvelopes(ancestry);
        List<Envelope> kept = List.of(taken.get(0), taken.get(2));
        List<Envelope> forwarded = List.of(taken.get(1));

        queue.splitEnvelopes(taken, List.of(kept, forwarded));
        queue.requeueEnvelopes(forwarded);
        queue.completeEnvelopes(kept, List.of(EnvelopeOutcome.FINAL, EnvelopeOutcome.FINAL));

        assertThat(queue.takeEnvelopes(ancestry)).isEqualTo(forwarded);
        assertThat(queue.getStatistics().completedCount()).isEqualTo(2);
    }

    @Test
    void fillsUnitsWithinEveryGenesisLimit() {
        Random random = new Random(2);
        int acceptedCount = 0;
        for (int sequence = 0; sequence < 400; sequence++) {
            Envelope envelope = sequence < 200
                    ? envelopes.createEnvelope(random.nextInt(16), sequence, 1 + random.nextInt(256), 0)
                    : envelopes.createEnvelope(random.nextInt(16), sequence, 1, random.nextInt(32 << 10));
            acceptedCount += submitEnvelope(envelope) == AdmissionResult.ACCEPTED ? 1 : 0;
        }
        int takenCount = 0;
        while (!queue.isEmpty()) {
            takenCount += UnitPayload.parseEnvelopes(
                            UnitPayload.encode(queue.takeEnvelopes(ancestry)),
                            GENESIS.parameters(),
                            ProtocolRules.NEWEST_VERSION)
                    .size();
        }
        assertThat(takenCount).isEqualTo(acceptedCount).isGreaterThan(300);
    }

    @Test
    void omitsEnvelopeWhoseCopyBecomesFinal() {
        Envelope envelope = envelopes.createEnvelope(0, 0, 1, 10);
        List<EnvelopeOutcome> outcomes = new ArrayList<>();
        queue.submitEnvelope(envelope, 0, _ -> true, (_, outcome) -> outcomes.add(outcome));
        ancestry.copies.put(envelope, ancestry.finalEnvelopes::isEmpty);

        assertThat(queue.takeEnvelopes(ancestry)).isEmpty();
        assertThat(queue.takeEnvelopes(ancestry)).isEmpty();
        assertThat(queue.isEmpty()).isFalse();
        assertThat(outcomes).isEmpty();

        ancestry.finalEnvelopes.add(envelope);
        assertThat(queue.takeEnvelopes(ancestry)).isEmpty();
        assertThat(outcomes).containsExactly(EnvelopeOutcome.UNKNOWN);
        assertThat(queue.isEmpty()).isTrue();
        assertThat(queue.getStatistics().outstandingCost()).isZero();
        assertThat(queue.getStatistics().omittedCount()).isEqualTo(1);
    }

    @Test
    void envelopeThatIsTooRecentForTheBlockTimeWaitsAndBlocksNoOlderOne() {
        submitEnvelopes(0, 3);
        ancestry.maxAcceptedMillis = clock.getMonotonicMillis();
        clock.advanceTime(1);
        Envelope recent = envelopes.createEnvelope(1, 0, 1, 10);
        submitEnvelope(recent);

        assertThat(queue.takeEnvelopes(ancestry)).hasSize(3).doesNotContain(recent);
        ancestry.maxAcceptedMillis++;
        assertThat(queue.takeEnvelopes(ancestry)).containsExactly(recent);
    }

    @Test
    void includesEnvelopeAfterItsCopyFailsDespiteAFurtherCopy() {
        Envelope envelope = envelopes.createEnvelope(0, 0, 1, 10);
        submitEnvelope(envelope);
        ancestry.copies.put(envelope, () -> false);
        assertThat(queue.takeEnvelopes(ancestry)).isEmpty();

        ancestry.copies.put(envelope, () -> true);
        assertThat(queue.takeEnvelopes(ancestry)).containsExactly(envelope);
    }

    /** A member's gateway can create false copies itself: ordered envelopes above a gap are validly signed and skipped. */
    @Test
    void envelopesWhoseCopiesFailDoNotPrecedeOtherMembers() {
        AtomicBoolean isPending = new AtomicBoolean(true);
        long sequence = 0;
        for (int round = 0; round < 7; round++) {
            Envelope envelope;
            do {
                envelope = envelopes.createEnvelope(0, sequence++, 1, 30_000);
                ancestry.copies.put(envelope, isPending::get);
            } while (submitEnvelope(envelope) == AdmissionResult.ACCEPTED);
            assertThat(queue.takeEnvelopes(ancestry)).isEmpty();
        }
        isPending.set(false);
        Envelope payment = envelopes.createEnvelope(OWN_INDEX, 0, 1, 300);
        assertThat(submitEnvelope(payment)).isEqualTo(AdmissionResult.ACCEPTED);

        int unitCount = 1;
        while (!queue.takeEnvelopes(ancestry).contains(payment)) {
            unitCount++;
        }
        assertThat(unitCount).isOne();
    }

    @Test
    void omitsNoOrderedEnvelopeWhoseSuccessorsDependOnIt() {
        List<Envelope> ordered = LongStream.range(0, 3)
                .mapToObj(sequence -> Envelope.createUnsigned(
                        EntryKind.INSTRUCTION, true, Digest.ZERO, sequence, List.of(Bytes.EMPTY)))
                .toList();
        ordered.forEach(this::submitEnvelope);
        // This copy precedes sequence number 0, so its block skips it.
        ancestry.copies.put(ordered.get(1), () -> true);

        assertThat(queue.takeEnvelopes(ancestry)).isEqualTo(ordered);
    }

    /** An envelope whose sequence numbers are final already also has the outcome FINAL. */
    @ParameterizedTest
    @EnumSource(names = {"OUT_OF_ORDER", "FINAL"})
    void givesNoPriorityToAMemberWhoseEnvelopesAddNoEntry(EnvelopeOutcome floodOutcome) {
        int ownCount = UNIT_ENVELOPES / 2;
        List<Integer> acceptedCounts = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            submitEnvelopes(0, Integer.MAX_VALUE);
            acceptedCounts.add(submitEnvelopes(OWN_INDEX, ownCount));
            clock.advanceTime(80);
            List<Envelope> unit = queue.takeEnvelopes(ancestry);
            queue.completeEnvelopes(
                    unit,
                    unit.stream()
                            .map(envelope ->
                                    TestEnvelopes.getMemberIndex(envelope) == 0 ? floodOutcome : EnvelopeOutcome.FINAL)
                            .toList());
            queue.recordFinalEntries(unit.stream()
                    .filter(envelope -> TestEnvelopes.getMemberIndex(envelope) == OWN_INDEX)
                    .map(envelope -> TestEnvelopes.createEntry(
                            envelope, envelope.getPayloads().getFirst()))
                    .toList());
        }
        // The flood's first queue has the weight of an idle member.
        assertThat(acceptedCounts.subList(20, 60)).containsOnly(ownCount);
    }

    @Test
    void takesEachGatewaysEnvelopesTogether() {
        List<Envelope> arrivals = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            arrivals.add(envelopes.createEnvelope(0, index % 2, index / 2, 1, 10));
            submitEnvelope(arrivals.getLast());
        }
        assertThat(queue.takeEnvelopes(ancestry)).map(arrivals::indexOf).containsExactly(0, 2, 4, 1, 3, 5);
    }

    @Test
    void delaysARunUntilItsFirstEnvelopeIsDue() {
        queue.updateLoad(new ClusterLoad(0, 0, 0, 400));
        for (int unitIndex = 0; unitIndex < 4; unitIndex++) {
            submitEnvelopes(0, 1);
            assertThat(queue.takeEnvelopes(ancestry)).isEmpty();
            assertThat(queue.isEmpty()).isFalse();
            clock.advanceTime(100);
        }
        assertThat(queue.takeEnvelopes(ancestry)).hasSize(4);
    }

    @Test
    void releasesAFullRunBeforeItsMergeDelayEnds() {
        queue.updateLoad(new ClusterLoad(0, 0, 0, 400));
        submitEnvelope(envelopes.createEnvelope(0, 0, 1, EnvelopeRun.MAX_COST));
        submitEnvelope(envelopes.createEnvelope(0, 1, 1, 10));

        assertThat(queue.takeEnvelopes(ancestry))
                .map(Envelope::getFirstSequence)
                .containsExactly(0L);
    }

    @ParameterizedTest
    @CsvSource({"2,140,300", "5,140,300", "14,140,300", "2,140,30000", "14,1,30000", "14,140,30000"})
    void acceptsLightMembersWhileOthersKeepTheQueueFull(int heavyMemberCount, int gatewayCount, int payloadBytes) {
        Deque<List<Envelope>> openUnits = new ArrayDeque<>();
        long sequence = 0;
        for (int round = 0; round < 20; round++) {
            for (int member = 1; member <= heavyMemberCount; member++) {
                for (int gateway = 0, refusedCount = 0; refusedCount < gatewayCount; gateway++) {
                    Envelope envelope =
                            envelopes.createEnvelope(member, gateway % gatewayCount, sequence++, 1, payloadBytes);
                    refusedCount = submitEnvelope(envelope) == AdmissionResult.ACCEPTED ? 0 : refusedCount + 1;
                }
            }
            assertThat(submitEnvelopes(OWN_INDEX, 50)).isEqualTo(50);
            assertThat(submitEnvelopes(0, 50)).isEqualTo(50);
            clock.advanceTime(80);
            openUnits.add(queue.takeEnvelopes(ancestry));
            if (openUnits.size() > 6) {
                List<Envelope> unit = openUnits.remove();
                queue.completeEnvelopes(unit, Collections.nCopies(unit.size(), EnvelopeOutcome.FINAL));
                queue.recordFinalEntries(unit.stream()
                        .map(envelope -> TestEnvelopes.createEntry(
                                envelope, envelope.getPayloads().getFirst()))
                        .toList());
            }
        }
    }

    private void startNextEpoch() {
        queue.setCommittee(
                new ProposalBuilder(GENESIS.createCommittee(), 0).build().committee());
    }

    private AdmissionResult submitEnvelope(Envelope envelope) {
        return queue.submitEnvelope(envelope, TestEnvelopes.getMemberIndex(envelope), _ -> true, (_, _) -> {});
    }

    /** Stops at the first refusal, and returns how many were accepted. */
    private int submitEnvelopes(int memberIndex, int maxCount) {
        int count = 0;
        while (count < maxCount
                && submitEnvelope(envelopes.createEnvelope(memberIndex, count, 1, 100)) == AdmissionResult.ACCEPTED) {
            count++;
        }
        return count;
    }
}
