package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertShare;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.LagNotice;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitPayload;

/** 13 validators, of which exactly a quorum is honest. Validator 9 forks, and the three after it collude. */
class VariantQuotaTest {
    private static final int HONEST_COUNT = 9;
    private static final int FORKER = 9;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.validatorCount = 13;
        script.byzantineIndexes = List.of(9, 10, 11, 12);
    });
    private final ByzantinePeer forker = cluster.getByzantinePeer(FORKER);
    private final Set<Alert> alerts = new LinkedHashSet<>();
    private final long round = cluster.pauseRounds();

    VariantQuotaTest() {
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof Alert alert) {
                alerts.add(alert);
            }
        });
    }

    @Test
    void oneVariantPerValidatorNeedsNoAlert() {
        List<UnitMessage> variants = signVariants(HONEST_COUNT);
        IntStream.range(0, HONEST_COUNT).forEach(index -> forker.network.send(index, variants.get(index)));
        cluster.runFor(100);
        cluster.resumeRounds();

        assertOrdered(variants);
        assertThat(alerts).isEmpty();
    }

    @Test
    void variantsWithOnePayloadCostOneSignatureCheck() {
        Bytes payload = UnitPayload.encode(List.of(cluster.signInstructions(0, "a")));
        List<UnitMessage> variants = Stream.generate(() -> forker.signUnit(round, payload))
                .limit(HONEST_COUNT)
                .toList();
        IntStream.range(0, HONEST_COUNT).forEach(index -> forker.network.send(index, variants.get(index)));
        cluster.runFor(100);
        long initialCount = cluster.getStatus(0).verifiedSignatureCount();
        cluster.resumeRounds();

        assertOrdered(variants);
        assertThat(cluster.getStatus(0).verifiedSignatureCount() - initialCount)
                .as("one for the block of the head that links a variant, and one for the next block")
                .isLessThanOrEqualTo(2);
    }

    /** Every honest validator holds the same variant, so each pushed copy would be a duplicate. */
    @Test
    void largeVariantIsNotPushed() {
        String[] payloads = Collections.nCopies(50, "x".repeat(1000)).toArray(String[]::new);
        UnitMessage variant = forker.signUnit(
                round,
                UnitPayload.encode(IntStream.range(0, 5)
                        .mapToObj(index -> cluster.signInstructions(50L * index, payloads))
                        .toList()));
        IntStream.range(0, HONEST_COUNT).forEach(index -> forker.network.send(index, variant));
        cluster.runFor(500);
        List<Integer> senders = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage copy
                    && copy.unit().getReference().equals(variant.unit().getReference())) {
                senders.add(delivery.sender());
            }
        });

        proveFork();
        cluster.resumeRounds();

        cluster.waitForIdenticalBlocks(10);
        assertThat(cluster.getStatus(0).mutedValidators()).containsExactly(FORKER);
        assertThat(senders).isEmpty();
    }

    @Test
    void eachPeerSuppliesFourUnitsAndARestartGivesNoMore() {
        proveFork();

        assertThat(countAdmittedVariants(10)).isEqualTo(4);
        assertThat(countAdmittedVariants(10)).isZero();
        assertThat(countAdmittedVariants(11)).isEqualTo(4);

        // An own unit syncs the proof.
        cluster.limitRounds(0, round + 1);
        cluster.runFor(100);
        cluster.stopValidator(0);
        cluster.startValidator(0);
        cluster.runFor(1000);

        assertThat(countAdmittedVariants(12)).isZero();
        assertThat(alerts)
                .filteredOn(alert -> alert.sender() == 0)
                .singleElement()
                .matches(Alert::hasVariants);
    }

    @Test
    void secondDemandedAlertClosesTheQuota() {
        proveFork();
        cluster.runFor(1000);

        demandAlert(10);
        demandAlert(11);

        assertThat(alerts).hasSize(2);
        assertThat(countAdmittedVariants(12)).isZero();
    }

    /** Peers sign only one further alert, so no unit may be admitted after it. */
    @Test
    void lostDiskGivesNoNewQuota() {
        proveFork();
        cluster.runFor(1000);
        demandAlert(10);
        demandAlert(11);

        cluster.stopValidator(0);
        cluster.wipeDisk(0);
        cluster.startValidator(0);
        cluster.runFor(3000);

        assertThat(cluster.getStatus(0).mutedValidators()).containsExactly(FORKER);
        assertThat(countAdmittedVariants(12)).isZero();
    }

    /** Peers would sign no fourth alert, and a unit that none lists could block every unit of validator 0. */
    @Test
    void lostDisksCauseNoAlertAlthoughTheForkerIsFasterThanItsProof() {
        proveFork();
        cluster.runFor(1000);
        demandAlert(10);
        demandAlert(11);
        UnitMessage variant = signVariants(1).getFirst();

        for (int lossCount = 0; lossCount < 2; lossCount++) {
            cluster.dropDeliveries(
                    delivery -> delivery.recipient() == 0 && delivery.message() instanceof ForkProofMessage);
            cluster.replaceDisk(0);
            cluster.runFor(2000);
            forker.network.send(0, variant);
            cluster.runFor(100);
            cluster.dropDeliveries(_ -> false);
            cluster.runFor(2000);
            assertThat(cluster.getStatus(0).mutedValidators()).containsExactly(FORKER);
        }

        assertThat(alerts).hasSize(2);
    }

    /** The quota's alerts must survive a power loss too, or each restart would use up another. */
    @Test
    void demandedAlertIsRepeatedUnchangedAfterAPowerLoss() {
        proveFork();
        cluster.runFor(1000);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.message() instanceof AlertShare);
        demandAlert(10);
        Set<Alert> originals = Set.copyOf(alerts);
        assertThat(originals).hasSize(1);

        cluster.stopValidator(0);
        cluster.getValidator(0).getDisk().losePower();
        alerts.clear();
        cluster.startValidator(0);
        cluster.runFor(2000);

        assertThat(alerts).isEqualTo(originals);
    }

    @Test
    void variantsBeyondTheQuotaOfAnHonestRelayAreCertifiedOnDemand() {
        proveFork();
        // These use up the quota of validator 0 at its peers, as earlier relayed variants would.
        PeerNetwork relayNetwork = cluster.simulation.getNetwork().createPort(0);
        sendVariants(relayNetwork, 1, 4);
        List<UnitMessage> variants = signVariants(3);
        IntStream.range(0, 3)
                .forEach(index -> sendLinkedVariant(cluster.getByzantinePeer(10 + index), variants.get(index)));
        cluster.resumeRounds();

        assertOrdered(variants);
        assertThat(alerts).anyMatch(alert -> alert.sender() == 0 && alert.hasVariants());
    }

    @Test
    void alertsOfOneSenderGetSharesForNoMoreVariantsThanAQuotaAdmits() {
        proveFork();
        ByzantinePeer liar = cluster.getByzantinePeer(10);
        List<Digest> signedAlerts = new ArrayList<>();
        liar.setResponder((_, message) -> {
            if (message instanceof AlertShare share) {
                signedAlerts.add(share.alertDigest());
            }
        });
        List<Alert> sentAlerts = Stream.of(4 * 13 + 2, 4 * 13 + 1, 2)
                .map(count -> new Alert(
                        10,
                        signVariants(count).stream()
                                .map(variant -> variant.unit().getReference())
                                .sorted()
                                .toList()))
                .toList();

        sentAlerts.forEach(alert -> liar.network.send(0, alert));
        cluster.runFor(100);

        assertThat(signedAlerts).containsExactly(sentAlerts.get(1).computeDigest());
    }

    @Test
    void laggingValidatorAcceptsTheVariantsOfTheRoundThatItsPeersHaveReached() {
        ScriptedCluster lagging = new ScriptedCluster(script -> {
            script.validatorCount = 10;
            script.byzantineIndexes = List.of(8, 9);
        });
        // Validator 0 lacks one creator's units and downloads no block, so the later rounds stay pending.
        lagging.dropDeliveries(delivery -> delivery.recipient() == 0
                && (delivery.message() instanceof PeerStatus
                        || delivery.message() instanceof LagNotice
                        || (delivery.message() instanceof UnitMessage unit
                                && unit.unit().getHeader().creator() == 1)));
        lagging.runFor(4000);
        long forkRound = lagging.getStatus(2).quorumRound();
        assertThat(lagging.getStatus(0).quorumRound()).isLessThan(forkRound - 20);
        ByzantinePeer liar = lagging.getByzantinePeer(9);
        liar.network.send(0, liar.signUnit(forkRound, Bytes.EMPTY));
        liar.network.send(0, liar.signUnit(forkRound, Bytes.EMPTY));
        lagging.runFor(100);
        lagging.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.sender() != 8);
        lagging.runFor(100);
        long pendingBytes = lagging.getStatus(0).pendingBytes();

        lagging.getByzantinePeer(8).network.send(0, liar.signUnit(forkRound, Bytes.EMPTY));
        lagging.runFor(100);

        assertThat(lagging.getStatus(0).mutedValidators()).containsExactly(9);
        assertThat(lagging.getStatus(0).pendingBytes()).isGreaterThan(pendingBytes);
    }

    @Test
    void quotaCoversNoUnitLongAfterTheMuting() {
        proveFork();
        ByzantinePeer relay = cluster.getByzantinePeer(10);
        relay.setResponder((_, message) -> {
            if (message instanceof UnitMessage unit) {
                forker.recordUnit(unit);
            }
        });
        cluster.resumeRounds();
        cluster.waitForIdenticalBlocks(10);
        UnitMessage lateUnit = forker.signUnit(cluster.pauseRounds(), Bytes.EMPTY);
        int retainedCount = cluster.getStatus(0).retainedUnitCount();

        relay.network.send(0, lateUnit);
        cluster.runFor(100);

        assertThat(cluster.getStatus(0).retainedUnitCount()).isEqualTo(retainedCount);
        assertThat(countAdmittedVariants(10)).isEqualTo(4);
    }

    @Test
    void proofWithAForgedSignatureMutesNobody() {
        SignedHeader signed = forker.signUnit(round, Bytes.EMPTY).unit().signedHeader();
        SignedHeader forged = SignedHeader.sign(
                cluster.getSigningContext(),
                cluster.keys.validatorKeys().get(10).validatorKey(),
                forker.signUnit(round, Bytes.EMPTY).unit().getHeader());

        cluster.getByzantinePeer(10).network.send(0, new ForkProofMessage(new ForkProof(signed, forged)));
        cluster.runFor(100);
        assertThat(cluster.getStatus(0).mutedValidators()).isEmpty();

        SignedHeader second = forker.signUnit(round, Bytes.EMPTY).unit().signedHeader();
        cluster.getByzantinePeer(11).network.send(0, new ForkProofMessage(new ForkProof(signed, second)));
        cluster.runFor(100);
        assertThat(cluster.getStatus(0).mutedValidators()).containsExactly(FORKER);
    }

    private List<UnitMessage> signVariants(int count) {
        return Stream.generate(() -> forker.signUnit(round, Bytes.EMPTY))
                .limit(count)
                .toList();
    }

    private void proveFork() {
        sendVariants(forker.network, 0, 2);
    }

    private void demandAlert(int liarIndex) {
        ByzantinePeer liar = cluster.getByzantinePeer(liarIndex);
        UnitMessage child = sendLinkedVariant(liar, forker.signUnit(round, Bytes.EMPTY));
        BitSet missingCreators = new BitSet();
        missingCreators.set(FORKER);
        // The parents of a recent unit are not served to its creator.
        cluster.runFor(1100);
        for (int count = 0; count < 5; count++) {
            liar.network.send(
                    0,
                    new FetchRequest(
                            child.unit().getReference(),
                            missingCreators,
                            Collections.nCopies(13, new FetchRequest.Holding(round, 0))));
            cluster.runFor(100);
        }
    }

    private void sendVariants(PeerNetwork network, int firstRecipient, int count) {
        for (UnitMessage variant : signVariants(count)) {
            IntStream.range(firstRecipient, HONEST_COUNT).forEach(index -> network.send(index, variant));
        }
        cluster.runFor(100);
    }

    /** Sends validator 0 the variant and a unit of liar that links it, which is returned. */
    private UnitMessage sendLinkedVariant(ByzantinePeer liar, UnitMessage variant) {
        liar.recordUnit(variant);
        UnitMessage child = liar.signUnit(round + 1, Bytes.EMPTY);
        assertThat(child.strongParentDigests())
                .contains(variant.unit().getReference().digest());
        liar.network.send(0, variant);
        liar.network.send(0, child);
        cluster.runFor(100);
        return child;
    }

    private int countAdmittedVariants(int relayIndex) {
        int retainedCount = cluster.getStatus(0).retainedUnitCount();
        signVariants(100)
                .forEach(variant -> cluster.getByzantinePeer(relayIndex).network.send(0, variant));
        cluster.runFor(100);
        return cluster.getStatus(0).retainedUnitCount() - retainedCount;
    }

    private void assertOrdered(List<UnitMessage> variants) {
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);
        assertThat(variants).allMatch(variant -> ScriptedCluster.findOrderingHeight(blocks, variant) > 0);
    }
}
