package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Validator keys in an HSM that computes each signature, but may lose the reply. */
class RemoteKeyTest {
    private static final class RemoteKey implements SigningKey {
        final List<Bytes> lostMessages = new ArrayList<>();
        SigningKey key;
        boolean isOffline;

        @Override
        public byte[] sign(byte[] message) {
            boolean isInStep = StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().endsWith("EpochRunner")));
            assertThat(isInStep).as("the consensus thread calls the key").isFalse();
            if (isOffline) {
                lostMessages.add(Bytes.wrap(message));
                throw new KeyUnavailableException("the HSM is offline", null);
            }
            return key.sign(message);
        }

        @Override
        public byte[] getPublicKey() {
            return key.getPublicKey();
        }

        @Override
        public boolean isRemote() {
            return true;
        }
    }

    private final List<RemoteKey> keys =
            Stream.generate(RemoteKey::new).limit(4).toList();
    /** The lie never starts. It only lets the test sign with the key of validator 3. */
    private final ScriptedCluster cluster = new ScriptedCluster(script ->
            script.lies = List.of(Fault.createLie(3600, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(3), 2)));

    private final ByzantinePeer otherInstance = new ByzantinePeer(cluster, 3);

    RemoteKeyTest() {
        for (int index = 0; index < keys.size(); index++) {
            RemoteKey remoteKey = keys.get(index);
            cluster.getValidator(index).setKeyDecorator(key -> {
                remoteKey.key = key;
                return remoteKey;
            });
        }
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message) {
                otherInstance.recordUnit(message);
            }
        });
        List.of(0, 1, 2, 3).forEach(cluster::stopValidator);
        List.of(0, 1, 2, 3).forEach(cluster::startValidator);
        cluster.waitForHeight(10);
    }

    @Test
    void repeatsOneHeaderAndSendsItIfTheQuorumNeedsIt() {
        keys.forEach(key -> key.isOffline = true);
        cluster.runLoad(0, 20, List.of(0, 1));
        cluster.runFor(10_000);

        keys.forEach(key -> key.isOffline = false);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)))
                .hasSize(20);
        for (RemoteKey key : keys) {
            assertThat(key.lostMessages).hasSizeGreaterThan(10);
            assertThat(Set.copyOf(key.lostMessages)).hasSize(1);
        }
    }

    @Test
    void followsTheClusterWithoutItsKeyAndThenSkipsThePassedRound() {
        long round = cluster.pauseRounds();
        keys.get(0).isOffline = true;
        cluster.submitEnvelope(0, cluster.signInstructions(0, "in the dropped unit"));
        cluster.resumeRounds();
        cluster.runFor(5000);
        assertThat(cluster.getStatus(0).certifiedHeight()).isGreaterThan(round + 5);
        assertThat(cluster.getStatus(0).lastSignedRound()).isEqualTo(round);
        assertThat(cluster.getStatus(0).isOwnUnitPending()).isTrue();

        keys.get(0).isOffline = false;

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)))
                .hasSize(1);
        assertThat(cluster.getHeaders(round + 1)).doesNotContainKey(0);
    }

    @Test
    void dropsItsUnitIfAnotherInstanceHasSignedTheRoundMeanwhile() {
        long round = cluster.pauseRounds();
        keys.forEach(key -> key.isOffline = true);
        cluster.resumeRounds();
        cluster.runFor(3000);
        assertThat(keys.get(3).lostMessages).isNotEmpty();
        otherInstance.network.broadcast(otherInstance.signUnit(round + 1, Bytes.EMPTY));
        cluster.runFor(100);

        keys.get(3).isOffline = false;
        cluster.runFor(1000);

        assertThat(cluster.getStatus(3).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
        keys.forEach(key -> key.isOffline = false);
        cluster.waitUntil("a unit", () -> cluster.getStatus(3).phase() == CoreStatus.Phase.ACTIVE);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    @Test
    void recoversALostDiskOnceTheKeyHasSignedTheClaim() {
        keys.get(0).isOffline = true;
        cluster.replaceDisk(0);
        cluster.runFor(20_000);
        assertThat(cluster.getStatus(0).lastSignedRound()).isZero();

        keys.get(0).isOffline = false;

        cluster.waitUntil("a unit", () -> cluster.getStatus(0).phase() == CoreStatus.Phase.ACTIVE);
    }

    @Test
    void completesAResharingThatBeganWithoutTheKey() {
        ScriptedChanges changes = new ScriptedChanges(cluster);
        keys.get(0).isOffline = true;
        ControlRecord start = changes.submitProposal(builder -> builder);
        cluster.runFor(5000);
        assertThat(changes.getEpoch(1)).isZero();

        keys.get(0).isOffline = false;

        changes.completeChange(start);
        changes.waitForVoters(0, 1, 2);
    }
}
