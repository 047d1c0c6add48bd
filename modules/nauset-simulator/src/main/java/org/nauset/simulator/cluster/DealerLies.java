package org.nauset.simulator.cluster;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.resharing.ChangeDriver;
import org.nauset.consensus.resharing.ChangePorts;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.crypto.SimulatedSecretStore;
import org.nauset.simulator.engine.SeededRandom;

/**
 * Makes a lying process a faulty dealer. It withholds its dealing once that is selected. By a draw, it also corrupts some
 * copies, or sends a second valid dealing.
 */
final class DealerLies implements ResharingFilter, TaskRunner {
    private final SimulatedCluster cluster;
    private final SimulatedValidator validator;
    private final SimulatedProcess process;
    private final SeededRandom random;
    private final double corruptionProbability;
    private final double equivocationProbability;

    /** Holds the seed of the second dealing. */
    private final SecretStore secondStore;

    DealerLies(SimulatedCluster cluster, SimulatedValidator validator, SimulatedProcess process) {
        this.cluster = cluster;
        this.validator = validator;
        this.process = process;
        random = new SeededRandom(process.getMonotonicMillis());
        corruptionProbability = random.drawElement(List.of(0.0, 0.0, 0.5));
        equivocationProbability = random.drawElement(List.of(0.0, 0.5, 1.0));
        secondStore = new SimulatedSecretStore(random);
    }

    @Override
    public @Nullable ResharingMessage filterSentMessage(int peerIndex, ResharingMessage message) {
        if (message.kind() != ResharingMessage.Kind.DEALING) {
            return message;
        } else if (cluster.ledger.getChanges().getChange().hasDealing(validator.getIndex())) {
            return null;
        } else if (!random.drawBoolean(corruptionProbability)) {
            return message;
        }
        cluster.context.recordEvent("corrupted_dealings", validator.getIndex());
        byte[] body = message.body().toByteArray();
        body[random.nextInt(body.length)] ^= 1;
        return new ResharingMessage(message.epoch(), message.counter(), message.kind(), Bytes.wrap(body));
    }

    @Override
    public void observeReceivedMessage(int peerIndex, ResharingMessage message) {
        if (message.kind() != ResharingMessage.Kind.REQUEST || !random.drawBoolean(equivocationProbability)) {
            return;
        }
        SecretStore store = validator.getSecretStore();
        store.listNames().stream()
                .filter(name -> name.endsWith("-shares"))
                .forEach(name -> secondStore.writeSecret(name, Objects.requireNonNull(store.readSecret(name))));
        ChangeChecker changes = cluster.ledger.getChanges();
        ChangeDriver secondDealer = new ChangeDriver(
                changes.getEpochs().getNewest(),
                validator.getIndex(),
                cluster.keys.clusterContext().getSchemes(),
                validator.createSecrets(secondStore),
                new ChangePorts(process, this, this::sendSecondDealing, _ -> null));
        secondDealer.updateState(changes.getChange());
        secondDealer.handleMessage(peerIndex, message);
        secondDealer.runStep();
    }

    /** Lets the second dealer finish in one step. */
    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        onResult.accept(task.get());
    }

    private void sendSecondDealing(int peerIndex, PeerMessage message) {
        if (message instanceof ResharingMessage resharing && resharing.kind() == ResharingMessage.Kind.DEALING) {
            cluster.context.recordEvent("second_dealings", validator.getIndex());
            process.getLoop()
                    .scheduleAction(
                            random.drawLogUniform(100, 1_000_000),
                            () -> cluster.network
                                    .createMemberPort(validator.getIndex())
                                    .send(peerIndex, message));
        }
    }
}
