package org.nauset.simulator.adversary;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.Attestation;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** Fills units to the limit with validly signed replays, and sends future units, invented parents and requests. */
final class FloodBehavior implements ByzantineBehavior {
    private static final long BURST_INTERVAL_MILLIS = 100;
    private static final long FAR_FUTURE_ROUNDS = 1_000_000_000;
    /** Added to gc_depth, it is just inside the window in which peers keep a unit pending. */
    private static final long NEAR_FUTURE_ROUNDS = 230;

    private static final int REQUESTED_PAYLOAD_COUNT = 16;

    private final AdversaryContext context;
    private final EnvelopePool pool;
    private final Queue<PayloadKey> stagedKeys = EvictingQueue.create(REQUESTED_PAYLOAD_COUNT);
    private @Nullable UnitReference ownUnit;
    private long floodedRound;
    private long burstMillis = Long.MIN_VALUE;

    FloodBehavior(AdversaryContext context) {
        this.context = context;
        pool = new EnvelopePool(context);
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        pool.observeMessage(message);
        if (message.getMessage() instanceof StagedPayload staged) {
            stagedKeys.add(new PayloadKey(
                    staged.creator(), staged.round(), message.getPayload().digest()));
        }
    }

    /** The core would take a peer's report of an invented unit for a sign of a stale disk, and stop signing. */
    @Override
    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        if (message.getMessage() instanceof RecoveryReply reply
                && reply.requesterHeader() != null
                && reply.requesterHeader().getHeader().round() >= FAR_FUTURE_ROUNDS) {
            PeerMessage rewritten =
                    new RecoveryReply(reply.nonce(), reply.senderHeader(), null, reply.claim(), reply.finalClaim());
            return context.replaceMessage(message, rewritten);
        }
        return message;
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        return context.fillUnit(Stream.concat(envelopes.stream(), pool.streamEnvelopes()));
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        Unit unit = context.findOwnUnit(message);
        if (unit != null) {
            ownUnit = unit.getReference();
        }
        sender.sendMessage(peer, message);
    }

    @Override
    public long runStep() {
        UnitReference anchor = ownUnit;
        if (anchor == null) {
            return Long.MAX_VALUE;
        }
        if (context.getNowMillis() >= burstMillis) {
            burstMillis = context.getNowMillis() + BURST_INTERVAL_MILLIS;
            List<PeerMessage> burst = createBurst(anchor);
            context.listHonestPeers()
                    .forEach(peer ->
                            burst.forEach(message -> context.ports().network().send(peer, message)));
        }
        return burstMillis;
    }

    private List<PeerMessage> createBurst(UnitReference anchor) {
        int validatorCount = context.cluster().getValidatorCount();
        BitSet allCreators = new BitSet();
        allCreators.set(0, validatorCount);
        Random random = context.random();
        List<PeerMessage> burst = new ArrayList<>(List.of(
                new FetchRequest(
                        anchor, allCreators, Collections.nCopies(validatorCount, new FetchRequest.Holding(0, 0))),
                new BlockRequest(
                        random.nextLong(), 1 + random.nextLong(anchor.round()), 0, BlockRequest.MAX_BLOCK_COUNT),
                new SnapshotRequest(random.nextLong(), 0),
                new PeerStatus(0, 0, 1, 0, new BitSet()),
                new CheckpointShare(
                        anchor.round() + random.nextInt(1000),
                        context.createRandomDigest(),
                        Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES])),
                new Attestation(IntStream.range(0, validatorCount)
                        .mapToObj(creator -> new UnitReference(
                                creator, anchor.round() + random.nextInt(20), context.createRandomDigest()))
                        .toList())));
        for (PayloadKey key : stagedKeys) {
            context.countLie("payload_requests");
            burst.add(new PayloadRequest(key));
        }
        // One unit per round: a second would only get this validator muted.
        if (anchor.round() > floodedRound) {
            floodedRound = anchor.round();
            Bytes payload = UnitPayload.encode(pool.streamEnvelopes().limit(1).toList());
            burst.add(context.signUnitWithInventedParents(floodedRound + FAR_FUTURE_ROUNDS, payload));
            burst.add(context.signUnitWithInventedParents(
                    floodedRound + context.cluster().getParameters().gcDepth() + NEAR_FUTURE_ROUNDS, payload));
        }
        return burst;
    }
}
