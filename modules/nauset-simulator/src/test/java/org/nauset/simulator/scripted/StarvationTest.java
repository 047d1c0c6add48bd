package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** Situations in which one honest validator could wait for ever; see "Starvation" in journal/simulation-findings.md. */
class StarvationTest {
    @Test
    void laterUnitConfirmsARecoveryReplyWhoseUnitNeverArrives() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer replier = cluster.getByzantinePeer(3);
        long round = cluster.pauseRounds();
        SignedHeader lostHeader =
                replier.signUnit(round - 1, Bytes.EMPTY).unit().signedHeader();
        replier.setResponder((peer, message) -> {
            if (message instanceof RecoveryRequest request) {
                replier.network.send(peer, new RecoveryReply(request.nonce(), lostHeader, null));
            }
        });
        cluster.dropDeliveries(delivery -> delivery.sender() == 2 && delivery.message() instanceof RecoveryReply);
        cluster.stopValidator(0);
        cluster.startValidator(0);
        cluster.runFor(2000);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.STARTING);

        replier.network.broadcast(replier.signUnit(round, Bytes.EMPTY));
        cluster.resumeRounds();

        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void validatorThatAloneAvoidsAForgerSignsAgain() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gcDepth = 10;
            script.byzantineIndexes = List.of(3);
        });
        ByzantinePeer forger = cluster.getByzantinePeer(3);
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage unit) {
                forger.recordUnit(unit);
            }
        });
        long forgedRound = cluster.pauseRounds();
        Envelope forged = Envelope.sign(
                cluster.getSigningContext(),
                cluster.keys.validatorKeys().get(3).validatorKey(),
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                cluster.getGateway().computeId(),
                0,
                List.of(ScriptedCluster.encodeText("forged")));
        forger.network.broadcast(forger.signUnit(forgedRound, UnitPayload.encode(List.of(forged))));
        cluster.runFor(100);
        cluster.resumeRounds();
        cluster.waitForIdenticalBlocks(20);

        // The forged unit is below the floor, so a restart makes validators 1 and 2 forget the forger.
        long pausedRound = cluster.pauseRounds();
        for (int index : List.of(1, 2)) {
            cluster.stopValidator(index);
            cluster.startValidator(index);
            cluster.limitRounds(index, Long.MAX_VALUE);
        }
        long lastRound = pausedRound + 60;
        for (long round = pausedRound + 1; round <= lastRound; round++) {
            long expectedRound = round;
            UnitMessage unit = forger.signUnit(round, Bytes.EMPTY);
            cluster.waitUntil(
                    "round=" + round,
                    () -> cluster.getHeaders(expectedRound).keySet().containsAll(List.of(1, 2)));
            forger.network.broadcast(unit);
            cluster.runFor(10);
            if (round == pausedRound + 5) {
                cluster.resumeRounds();
            }
        }

        // Peers complete each round in less time than validator 0 waits for a quorum without the forger.
        assertThat(cluster.getHeaders(pausedRound + 5).get(1).timestampMillis()
                        - cluster.getHeaders(pausedRound + 4).get(1).timestampMillis())
                .isLessThan(100);
        assertThat(LongStream.rangeClosed(pausedRound + 1, lastRound)
                        .mapToObj(round -> cluster.getHeaders(round).get(0))
                        .filter(Objects::nonNull)
                        .findFirst())
                .hasValueSatisfying(header ->
                        assertThat(header.strongParentCreators().stream()).containsExactly(1, 2, 3));
    }

    @Test
    void snapshotIsRequestedWhenNoPeerSuppliesTheNextBlock() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gcDepth = 4;
            script.snapshotInterval = 10;
        });
        cluster.stopValidator(0);
        cluster.waitForHeight(20);
        cluster.pauseRounds();
        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply);

        cluster.startValidator(0);
        cluster.waitUntil("the snapshot", () -> cluster.getStatus(0).certifiedHeight() >= 20);

        assertThat(cluster.getStatus(0).missingBlockHeight()).isPositive();
        cluster.dropDeliveries(_ -> false);
        cluster.resumeRounds();
        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void validatorThatFetchesSlowerThanItsPeersCreateUnitsCatchesUp() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.gcDepth = 10);
        // Without the shares of validator 3, every checkpoint needs validator 2.
        Predicate<ScriptedCluster.Delivery> isWithheldShare =
                delivery -> delivery.sender() == 3 && delivery.message() instanceof CheckpointShare;
        cluster.dropDeliveries(isWithheldShare
                .or(delivery -> delivery.recipient() == 2 && delivery.message() instanceof UnitMessage)
                .or(delivery -> delivery.message() instanceof BlockReply));
        cluster.runFor(5000);
        assertThat(computeLagRounds(cluster)).isGreaterThan(60);

        // Validator 2 receives every broadcast, and eight fetched units per second.
        Set<UnitReference> fetchedUnits = new HashSet<>();
        AtomicInteger maxFetchedCount = new AtomicInteger();
        cluster.dropDeliveries(isWithheldShare
                .or(delivery -> delivery.message() instanceof BlockReply)
                .or(delivery -> {
                    if (delivery.recipient() != 2
                            || !(delivery.message() instanceof UnitMessage message)
                            || message.strongParentDigests().isEmpty()) {
                        return false;
                    }
                    if (fetchedUnits.size() < maxFetchedCount.get()) {
                        fetchedUnits.add(message.unit().getReference());
                    }
                    return !fetchedUnits.contains(message.unit().getReference());
                }));
        for (int second = 0; second < 40; second++) {
            maxFetchedCount.set(fetchedUnits.size() + 8);
            cluster.runFor(1000);
        }

        assertThat(computeLagRounds(cluster)).isLessThanOrEqualTo(2);
    }

    @Test
    void oldUnitOfAnUncertifiedBlockIsServed() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        long lateRound = cluster.pauseRounds() + 1;
        Predicate<ScriptedCluster.Delivery> isLateUnit = delivery -> delivery.message() instanceof UnitMessage message
                && message.unit().getHeader().creator() == 3
                && message.unit().getHeader().round() == lateRound;
        cluster.dropDeliveries(isLateUnit);
        cluster.resumeRounds();
        cluster.limitRounds(3, lateRound);
        cluster.waitForHeight(lateRound + 40);

        // Validators 0 and 1 order the unit, but its block needs the share of validator 2, which lacks it.
        Predicate<ScriptedCluster.Delivery> isWithheld = delivery -> delivery.sender() == 3
                && (delivery.message() instanceof CheckpointShare
                        || delivery.message().getType().isBulk());
        cluster.dropDeliveries(isWithheld.or(isLateUnit.and(delivery -> delivery.recipient() == 2)));
        cluster.waitUntil(
                "the late unit", () -> cluster.getStatus(0).newestRounds().get(3) == lateRound);
        cluster.resumeRounds();
        cluster.runFor(3000);
        assertThat(cluster.getStatus(0).decidedHeight())
                .isGreaterThan(cluster.getStatus(0).certifiedHeight() + 10);

        cluster.dropDeliveries(isWithheld);
        cluster.waitForIdenticalBlocks(10);
    }

    private static long computeLagRounds(ScriptedCluster cluster) {
        return cluster.getStatus(0).quorumRound() - cluster.getStatus(2).quorumRound();
    }
}
