package org.nauset.consensus.staging;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.VerifiedPayload;
import org.nauset.consensus.message.VerifiedUnit;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** Joins each {@link StagedUnit} with its payload, and keeps a bounded number per peer whose payload is being fetched. */
final class StagedUnitDecoder {
    private record WaitingHeader(int peer, StagedUnit message) {}

    private final Committee committee;
    private final PayloadServer server;
    private final Map<PayloadKey, List<WaitingHeader>> headersByKey = new HashMap<>();

    /** By peer, oldest first. */
    private final List<Deque<WaitingHeader>> headersByPeer;

    StagedUnitDecoder(Committee committee, PayloadServer server) {
        this.committee = committee;
        this.server = server;
        headersByPeer = Stream.<Deque<WaitingHeader>>generate(ArrayDeque::new)
                .limit(committee.getValidatorCount())
                .toList();
    }

    /** Returns the key of the header that this one has displaced, if no other waits for that key. */
    @Nullable
    PayloadKey addHeader(int peer, StagedUnit message) {
        WaitingHeader header = new WaitingHeader(peer, message);
        headersByKey.computeIfAbsent(message.key(), _ -> new ArrayList<>()).add(header);
        Deque<WaitingHeader> headers = headersByPeer.get(peer);
        headers.add(header);
        if (headers.size() <= committee.getValidatorCount()) {
            return null;
        }
        WaitingHeader oldest = headers.remove();
        PayloadKey key = oldest.message().key();
        List<WaitingHeader> remaining = headersByKey.computeIfPresent(key, (_, others) -> {
            others.remove(oldest);
            return others.isEmpty() ? null : others;
        });
        return remaining == null ? key : null;
    }

    /** Passes each header that waits for key to visitor, with its sender. */
    void removeHeaders(PayloadKey key, BiConsumer<Integer, StagedUnit> visitor) {
        List<WaitingHeader> headers = headersByKey.isEmpty() ? null : headersByKey.remove(key);
        if (headers != null) {
            headers.forEach(header -> headersByPeer.get(header.peer()).remove(header));
            headers.forEach(header -> visitor.accept(header.peer(), header.message()));
        }
    }

    /**
     * Returns null unless staged, with the message's clock lead, has the digest in its header.
     *
     * @param isCharged false for the first header of a slot from its creator, which has sent the payload too
     */
    @Nullable
    VerifiedUnit completeUnit(int peer, StagedUnit message, VerifiedPayload staged, boolean isCharged) {
        VerifiedPayload payload = staged;
        if (message.clockLeadMillis() != 0
                && (!isCharged || server.tryChargePeer(peer, staged.encoded().getLength()))) {
            payload = VerifiedPayload.parse(
                    UnitPayload.replaceClockLead(staged.encoded(), message.clockLeadMillis()), committee);
        }
        return payload.digest().equals(message.header().getHeader().payloadDigest())
                ? new VerifiedUnit(new Unit(message.header(), payload.encoded()), payload.envelopes())
                : null;
    }
}
