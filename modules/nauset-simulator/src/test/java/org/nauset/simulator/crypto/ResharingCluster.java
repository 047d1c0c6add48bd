package org.nauset.simulator.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.resharing.ChangeDriver;
import org.nauset.consensus.resharing.ChangePorts;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.ReadyRecord;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;

/** Change drivers on a simulated network. One shared state stands in for ordering. */
final class ResharingCluster {
    /** Returns the message to deliver, or null to drop it. */
    @FunctionalInterface
    interface Interceptor {
        @Nullable
        ResharingMessage interceptMessage(int senderIndex, int receiverIndex, ResharingMessage message);
    }

    final SignatureSchemes schemes;
    final ClusterKeys keys;
    final List<Node> nodes = new ArrayList<>();
    final SeededRandom random;
    Interceptor interceptor = (_, _, message) -> message;
    Predicate<ControlRecord> isOrdered = _ -> true;
    Epoch epoch;
    ChangeState state = ChangeState.INITIAL;

    private final EventScheduler scheduler = new EventScheduler();

    final class Node implements Clock {
        final int index;
        final SigningKey validatorKey;
        final SigningKey memberKey;
        final SimulatedSecretStore store = new SimulatedSecretStore(random);
        final EpochSecrets secrets;
        ChangeDriver driver;

        @Nullable
        String obstacle;

        boolean isStopped;
        private int startCount;

        Node(SigningKey validatorKey, SigningKey memberKey, @Nullable SharePair shares) {
            index = nodes.size();
            this.validatorKey = validatorKey;
            this.memberKey = memberKey;
            secrets = new EpochSecrets(store, schemes, validatorKey, shares);
            restartProcess();
        }

        void restartProcess() {
            int processNumber = ++startCount;
            TaskRunner tasks = new TaskRunner() {
                @Override
                public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
                    T result = task.get();
                    scheduler.scheduleAfter(random.nextInt(5000), () -> {
                        if (processNumber == startCount) {
                            onResult.accept(result);
                        }
                    });
                }
            };
            driver = new ChangeDriver(
                    epoch, index, schemes, secrets, new ChangePorts(this, tasks, this::sendMessage, _ -> obstacle));
            driver.updateState(state);
        }

        @Override
        public long getMonotonicMillis() {
            return scheduler.getNowMicros() / EventScheduler.MICROS_PER_MILLI;
        }

        @Override
        public long getWallMillis() {
            return getMonotonicMillis();
        }

        private void sendMessage(int receiverIndex, PeerMessage message) {
            ResharingMessage delivered = interceptor.interceptMessage(
                    index, receiverIndex, (ResharingMessage) PeerMessage.decode(message.encode()));
            if (delivered != null) {
                scheduler.scheduleAfter(
                        random.nextInt(50_000),
                        () -> nodes.get(receiverIndex).driver.handleMessage(index, delivered));
            }
        }
    }

    ResharingCluster(SignatureSuite suite, int validatorCount, long seed) {
        random = new SeededRandom(seed);
        schemes = suite.createSchemes();
        keys = ClusterKeys.dealCluster(
                suite,
                ProtocolRules.NEWEST_VERSION - 1,
                ProtocolParameters.createDefaults(validatorCount),
                validatorCount,
                0,
                random);
        epoch = Epoch.createFirst(keys.getGenesis());
        for (int index = 0; index < validatorCount; index++) {
            nodes.add(new Node(
                    keys.validatorKeys().get(index).validatorKey(),
                    keys.memberKeys().get(index),
                    keys.genesisShares().get(index)));
        }
    }

    Member addNode() {
        Node node =
                new Node(keys.suite().generateSigningKey(random), keys.suite().generateSigningKey(random), null);
        nodes.add(node);
        return new Member(
                node.index,
                "added",
                "",
                "",
                Bytes.wrap(node.validatorKey.getPublicKey()),
                Bytes.wrap(node.memberKey.getPublicKey()),
                false);
    }

    ProposalBuilder createProposal() {
        return new ProposalBuilder(epoch.committee(), state.counter());
    }

    void startChange(ProposalBuilder proposal) {
        approveRecord(new StartRecord(proposal.build(), Signatures.NONE));
    }

    /** Every member sends its own approval to the first validator, which then orders the record. */
    void approveRecord(ControlRecord record) {
        ChangeDriver first = nodes.get(epoch.committee().members().getFirst().memberIndex()).driver;
        epoch.committee().members().forEach(member -> first.addApprovals(signApproval(record, member.memberIndex())));
        orderRecord(first.findRecord(state));
    }

    ControlRecord signApproval(ControlRecord record, int memberIndex) {
        return record.addSignature(epoch.getSigningContext(), memberIndex, nodes.get(memberIndex).memberKey);
    }

    void runForMillis(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
            scheduler.runFor(5 * EventScheduler.MICROS_PER_MILLI);
            for (Node node : nodes) {
                if (!node.isStopped) {
                    node.driver.runStep();
                    ControlRecord record =
                            epoch.committee().findRecipient(node.index) == null ? null : node.driver.findRecord(state);
                    if (record != null && isOrdered.test(record)) {
                        orderRecord(record);
                    }
                }
            }
        }
    }

    void orderRecord(ControlRecord record) {
        state.verifyRecord(record, epoch, schemes);
        state = state.applyRecord(record, epoch.committee());
        nodes.forEach(node -> node.driver.updateState(state));
        if (record instanceof ReadyRecord ready) {
            epoch = new Epoch(epoch.clusterId(), state.getStart().proposal().committee(), ready.keys(), 0, 0);
            state = ChangeState.INITIAL;
            nodes.forEach(Node::restartProcess);
            nodes.forEach(node -> node.driver.eraseEarlierEpochs(_ -> 1));
        }
    }

    List<Integer> findBlockingMembers() {
        return ChangeStatus.findBlockingMembers(
                nodes.stream().map(node -> node.driver.getStatus()).toList(), epoch.committee());
    }

    /** Whether the first signerCount recipients' shares give a signature under publicKey. */
    boolean canSign(int signerCount, Function<ValidatorKeys, SigningKey> shareGetter, Bytes publicKey) {
        byte[] message = {1};
        List<Integer> signers = epoch.committee().listRecipients().stream()
                .limit(signerCount)
                .map(Member::memberIndex)
                .toList();
        byte[][] shares = signers.stream()
                .map(index -> shareGetter
                        .apply(nodes.get(index).secrets.findKeys(epoch, index))
                        .sign(message))
                .toArray(byte[][]::new);
        int[] shareIndexes =
                signers.stream().mapToInt(epoch.committee()::findCommitteeIndex).toArray();
        return schemes.decodeBlsKey(publicKey.toByteArray())
                .verify(message, schemes.combineShares(shareIndexes, shares));
    }
}
