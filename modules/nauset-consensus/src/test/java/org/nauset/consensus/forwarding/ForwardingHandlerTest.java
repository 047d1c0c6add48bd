package org.nauset.consensus.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.creation.AncestorEnvelopes;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.ForwardedEnvelopes;
import org.nauset.consensus.message.ForwardingAllowance;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** A validator whose configured uplink carries a quarter of its load. */
class ForwardingHandlerTest implements Clock, PeerNetwork, EnvelopeQueue, ForwardingHandler.Callbacks {
    private static final ClusterContext CLUSTER =
            new ClusterContext(SampleValues.GENESIS, new NativeSignatureSchemes());
    private static final long UPLINK_BYTES_PER_SECOND = 300_000;
    private static final int ROUND_MILLIS = 50;
    private static final int ENVELOPES_PER_ROUND = 20;

    private final Deque<Envelope> queued = new ArrayDeque<>();
    private final ClientRegistry registry = new Ledger(CLUSTER).getRegistry();
    private final UnitAncestry ancestry = new AncestorEnvelopes(1, null, registry, _ -> false);
    private final ForwardingHandler handler = new ForwardingHandler(
            new CoreContext(
                    CLUSTER,
                    CoreSettings.createDefaults(0, 0)
                            .withTuning(CoreTuning.DEFAULTS.withUplink(UPLINK_BYTES_PER_SECOND)),
                    null,
                    new CorePorts(this, null, this, null, this, null, ParentOverride.NONE),
                    null),
            registry,
            this);
    private long nowMillis;
    private long nextSequence;
    private int batchCount;

    @Test
    void forwardsInARoundThatTakesNoList() {
        saturateUplink();
        startRound(/* isOrdered= */ false);

        handler.handleOwnUnit(1);

        assertThat(batchCount).isPositive();
        assertThat(queued).isEmpty();
    }

    @Test
    void unitThatBecomesDurableAfterTheEpochTakesNothing() {
        saturateUplink();
        startRound(/* isOrdered= */ false);
        handler.endEpoch();
        int queuedCount = queued.size();

        handler.handleOwnUnit(1);

        assertThat(queued).hasSize(queuedCount);
    }

    @Test
    void orderedEnvelopesKeepTheirOrderAndStayWithinTheUplink() {
        saturateUplink();
        List<Envelope> taken = new ArrayList<>();
        int roundCount = 20;

        for (int round = 0; round < roundCount; round++) {
            startRound(/* isOrdered= */ true);
            taken.addAll(handler.takeEnvelopes(ancestry));
        }

        long copyBytes = (CLUSTER.getCommittee().getValidatorCount() - 1L)
                * taken.stream().mapToLong(Envelope::getContentBytes).sum();
        assertThat(copyBytes).isBetween(1L, UPLINK_BYTES_PER_SECOND * roundCount * ROUND_MILLIS / 1000);
        taken.addAll(queued);
        assertThat(taken.stream().map(Envelope::getFirstSequence))
                .hasSize(roundCount * ENVELOPES_PER_ROUND)
                .isSorted();
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        batchCount += message instanceof ForwardedEnvelopes ? 1 : 0;
    }

    @Override
    public PeerVersion getPeerVersion(int peerIndex) {
        return PeerVersion.NEWEST;
    }

    @Override
    public long getSendCapacityBytes(int peerIndex) {
        return Long.MAX_VALUE;
    }

    @Override
    public long getReceivedBulkBytes(int peerIndex) {
        return 0;
    }

    @Override
    public void broadcast(PeerMessage message) {}

    @Override
    public void mutePeer(int peerIndex, ForkProofMessage proof) {}

    @Override
    public boolean isEmpty() {
        return queued.isEmpty();
    }

    @Override
    public void updateLoad(ClusterLoad load) {}

    @Override
    public List<Envelope> takeEnvelopes(UnitAncestry unitAncestry) {
        List<Envelope> envelopes = List.copyOf(queued);
        queued.clear();
        return envelopes;
    }

    @Override
    public void splitEnvelopes(List<Envelope> envelopes, List<List<Envelope>> parts) {}

    @Override
    public void requeueEnvelopes(List<Envelope> envelopes) {
        envelopes.reversed().forEach(queued::addFirst);
    }

    @Override
    public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {}

    @Override
    public @Nullable EnvelopeOutcome findSettledOutcome(Envelope envelope) {
        return null;
    }

    @Override
    public boolean isFaulty(int peer) {
        return false;
    }

    @Override
    public boolean isShedding() {
        return false;
    }

    @Override
    public long countLagRounds(int peer) {
        return 0;
    }

    private void saturateUplink() {
        for (int round = 0; round < 5; round++) {
            startRound(/* isOrdered= */ false);
            handler.takeEnvelopes(ancestry);
        }
        batchCount = 0;
    }

    private void startRound(boolean isOrdered) {
        nowMillis += ROUND_MILLIS;
        for (int count = 0; count < ENVELOPES_PER_ROUND; count++) {
            queued.add(Envelope.createUnsigned(
                    EntryKind.INSTRUCTION,
                    isOrdered,
                    SampleValues.GENESIS.initialClients().getFirst().computeId(),
                    nextSequence++,
                    List.of(Bytes.wrap(new byte[1000]))));
        }
        for (int peer = 1; peer < CLUSTER.getCommittee().getValidatorCount(); peer++) {
            handler.handleAllowance(peer, new ForwardingAllowance(1_000_000, UPLINK_BYTES_PER_SECOND, 1));
        }
        handler.updateLoad(new ClusterLoad(0, 0, 0, 0));
    }
}
