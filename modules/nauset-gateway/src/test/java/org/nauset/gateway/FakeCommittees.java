package org.nauset.gateway;

import java.util.concurrent.CompletableFuture;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/** A committee whose version and limits a test changes. The fake validators check none of them. */
final class FakeCommittees implements CommitteeSource {
    volatile int protocolVersion = ProtocolRules.NEWEST_VERSION;
    /** The blocks up to this height were ordered before protocol version 3. */
    volatile long lastUntaggedHeight;

    volatile int maxPayloadBytes;
    volatile int sequenceWindow;
    volatile boolean isCurrent = true;
    volatile boolean isActivationExpected;
    volatile boolean isActivationEarly;
    /** Stands for the epochs that a confirmation reveals. */
    volatile Runnable confirmationHandler = () -> {};

    private final Committee first;

    FakeCommittees(Committee first) {
        this.first = first;
        sequenceWindow = first.parameters().sequenceWindow();
        maxPayloadBytes = first.parameters().maxPayloadBytes();
    }

    @Override
    public Committee getCommittee() {
        ProtocolParameters base = first.parameters();
        ProtocolParameters parameters = new ProtocolParameters(
                maxPayloadBytes,
                base.maxEnvelopeBytes(),
                base.maxUnitBytes(),
                base.maxUnitEnvelopes(),
                base.maxUnitInstructions(),
                base.fixedVotes(),
                base.priorityTierSize(),
                base.gcDepth(),
                sequenceWindow,
                base.snapshotInterval(),
                base.maxGatewaysPerMember(),
                base.maxReadersPerMember());
        return new Committee(first.epoch(), protocolVersion, parameters, first.members(), first.nextMemberIndex());
    }

    @Override
    public int getProtocolVersion(long height) {
        return height <= lastUntaggedHeight ? ProtocolRules.DEADLINE_VERSION : protocolVersion;
    }

    @Override
    public boolean hasStartedWithTags() {
        return isActivationEarly || getProtocolVersion(1) >= ProtocolRules.TAG_VERSION;
    }

    @Override
    public CompletableFuture<Boolean> confirmCommittee() {
        confirmationHandler.run();
        return CompletableFuture.completedFuture(isCurrent);
    }

    @Override
    public boolean isActivationExpected() {
        return isActivationExpected;
    }
}
