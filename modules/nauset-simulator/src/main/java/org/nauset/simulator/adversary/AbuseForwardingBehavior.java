package org.nauset.simulator.adversary;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.nauset.consensus.message.ForwardedEnvelopes;
import org.nauset.consensus.message.ForwardingAllowance;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * As a proxy, it reports a narrow uplink and grants an unlimited allowance, and drops the envelopes in every second period, so
 * that it passes each probation. As a sender, it ignores allowances and floods every honest peer with new, valid instructions.
 */
final class AbuseForwardingBehavior implements ByzantineBehavior {
    private static final long DROP_PERIOD_MILLIS = 1500;

    /** The flood is drawn from this many batches of instructions that are not final, so that peers rarely get the same. */
    private static final int OPEN_BATCH_COUNT = 16;

    private final AdversaryContext context;
    private final BooleanSupplier isActive;
    private final OwnGateway gateway;
    private final int batchSize;
    private final Bytes payload;
    private final Map<Long, Envelope> openEnvelopes = new TreeMap<>();
    private long nextSequence;
    private boolean isEnrolmentSent;

    AbuseForwardingBehavior(AdversaryContext context, MemberAccess member, BooleanSupplier isActive) {
        this.context = context;
        this.isActive = isActive;
        gateway = new OwnGateway(context, member, -2);
        ProtocolParameters parameters = context.cluster().getParameters();
        batchSize = Math.clamp(parameters.maxUnitEnvelopes() / 8, 1, 64);
        payload =
                Bytes.wrap(new byte[Math.min(parameters.maxPayloadBytes(), parameters.maxUnitBytes() / batchSize / 2)]);
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (context.isColluder(peer)) {
            sender.sendMessage(peer, message);
        } else if (message instanceof ForwardingAllowance) {
            sender.sendMessage(peer, new ForwardingAllowance(ByteReader.MAX_COUNTER, 1, ByteReader.MAX_COUNTER));
        } else {
            sender.sendMessage(peer, message);
            if (context.findOwnUnit(message) != null) {
                List<Envelope> candidates = new ArrayList<>(openEnvelopes.values());
                Collections.shuffle(candidates, context.random());
                List<Envelope> batch = context.fillUnit(candidates.stream().limit(batchSize));
                sender.sendMessage(
                        peer,
                        new ForwardedEnvelopes(
                                batch.stream().map(Envelope::getEncoded).toList()));
            }
        }
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        while (openEnvelopes.size() < OPEN_BATCH_COUNT * batchSize) {
            openEnvelopes.put(nextSequence, gateway.signInstruction(nextSequence++, payload));
        }
        if (isEnrolmentSent) {
            return envelopes;
        }
        isEnrolmentSent = true;
        return context.fillUnit(Stream.concat(Stream.of(gateway.signEnrolment()), envelopes.stream()));
    }

    @Override
    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        boolean isDropping = Math.floorDiv(context.ports().clock().getWallMillis(), DROP_PERIOD_MILLIS) % 2 == 0;
        return message.getMessage() instanceof ForwardedEnvelopes && isDropping && isActive.getAsBoolean()
                ? context.replaceMessage(message, new ForwardedEnvelopes(List.of()))
                : message;
    }

    @Override
    public void observeBlock(CertifiedBlock block) {
        Digest gatewayId = gateway.computeId();
        block.entries().stream()
                .filter(entry ->
                        entry.kind().usesGatewaySequence() && entry.clientId().equals(gatewayId))
                .forEach(entry -> openEnvelopes.remove(entry.sequence()));
    }
}
