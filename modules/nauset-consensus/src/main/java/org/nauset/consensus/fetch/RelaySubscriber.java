package org.nauset.consensus.fetch;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.ParentResolver;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.RelaySubscription;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/**
 * Replaces the fetch that a withholding creator causes in every round with a subscription. A creator is late while its
 * units arrive from other peers first. Its candidate relays are the peers whose units link its units before those arrive
 * here. Fetching continues regardless, so a relay that forwards nothing delays nothing. See journal/unit-relays.md.
 */
final class RelaySubscriber {
    /** A timely unit subtracts 1, so a creator that withholds over a quarter of its units becomes late. */
    private static final int INDIRECT_UNIT_SCORE = 3;
    /** It takes two indirect units, because one is normal under packet loss. */
    private static final int LATE_SCORE = 5;

    private static final int MAX_SCORE = 12;
    /** A peer that still forwards this long after its subscription ended has lost the message. */
    private static final long UNSUBSCRIPTION_TIMEOUT_MILLIS = 1000;

    private final CoreContext context;
    private final UnitGraph graph;
    private final ParentResolver resolver;
    private final HeavySlots heavySlots;
    private final List<RelaySlots> slotsByCreator;
    private final int[] scores;
    private final long[] subscribedMillis;
    /** By creator, when the latest unit that counted for a trial arrived. */
    private final long[] deliveredMillis;

    private final BitSet lateCreators = new BitSet();
    private final BitSet changedPeers = new BitSet();

    RelaySubscriber(
            CoreContext context,
            UnitGraph graph,
            ParentResolver resolver,
            FailedSources failedSources,
            HeavySlots heavySlots) {
        this.heavySlots = heavySlots;
        this.context = context;
        this.graph = graph;
        this.resolver = resolver;
        int validatorCount = context.getValidatorCount();
        slotsByCreator = Stream.generate(() -> new RelaySlots(context.getOwnIndex(), failedSources, changedPeers::set))
                .limit(validatorCount)
                .toList();
        scores = new int[validatorCount];
        subscribedMillis = new long[validatorCount];
        Arrays.fill(subscribedMillis, Long.MIN_VALUE);
        deliveredMillis = subscribedMillis.clone();
    }

    boolean isLate(int creator) {
        return lateCreators.get(creator);
    }

    /** True if the creator's next unit is probably on its way from a relay. */
    boolean isRelayed(int creator) {
        return slotsByCreator.get(creator).isDelivering();
    }

    /** @param isNew true if the message brought the first copy of its unit */
    void observeUnit(int peer, UnitMessage message, boolean isNew) {
        UnitReference reference = message.unit().getReference();
        int creator = reference.creator();
        // Relays do not forward a heavy unit, so it must not count against them.
        if (peer != creator && heavySlots.isHeavy(new Slot(reference.round(), creator))) {
            return;
        }
        RelaySlots slots = slotsByCreator.get(creator);
        boolean isFetched = !message.strongParentDigests().isEmpty();
        // A reply with many units would otherwise end a trial before any relay could forward one.
        if (isNew
                && (!isFetched
                        || context.getNowMillis() >= deliveredMillis[creator] + UnitFetcher.FETCH_DELAY_MILLIS)) {
            deliveredMillis[creator] = context.getNowMillis();
            slots.recordDelivery(peer, isFetched);
        }
        if (peer == creator) {
            changeScore(creator, isNew ? -1 : isTimelyCopy(reference) ? -1 - INDIRECT_UNIT_SCORE : 0);
        } else {
            changeScore(creator, isNew ? INDIRECT_UNIT_SCORE : 0);
            if (!isFetched) {
                slots.recordForwarding(peer);
            }
            if (!isFetched
                    && !slots.isRelay(peer)
                    && context.getNowMillis() >= subscribedMillis[peer] + UNSUBSCRIPTION_TIMEOUT_MILLIS) {
                changedPeers.set(peer);
            }
        }
    }

    /** Makes the header's creator a candidate relay for each late creator whose unit it links and this validator lacks. */
    void collectCandidates(UnitHeader header) {
        // If most creators are late, this validator itself lags, and further copies would only add load.
        if (lateCreators.isEmpty()
                || lateCreators.cardinality() > scores.length / 2
                || lateCreators.get(header.creator())) {
            return;
        }
        lateCreators.stream()
                .filter(header.strongParentCreators()::get)
                .forEach(creator -> addCandidateIfAbsent(header.creator(), header.round() - 1, creator));
        header.weakParents().stream()
                .filter(parent -> lateCreators.get(parent.creator()))
                .forEach(parent -> addCandidateIfAbsent(header.creator(), parent.round(), parent.creator()));
    }

    void cancelSubscriptions() {
        for (int creator = 0; creator < scores.length; creator++) {
            changeScore(creator, -MAX_SCORE);
        }
        sendSubscriptions();
    }

    void sendSubscriptions() {
        for (int peer = changedPeers.nextSetBit(0); peer >= 0; peer = changedPeers.nextSetBit(peer + 1)) {
            BitSet creators = new BitSet();
            for (int creator = 0; creator < scores.length; creator++) {
                creators.set(creator, slotsByCreator.get(creator).isRelay(peer));
            }
            subscribedMillis[peer] = context.getNowMillis();
            context.ports().network().send(peer, new RelaySubscription(creators));
        }
        changedPeers.clear();
    }

    /** True if the creator's copy came so soon after another that it would have caused no fetch. */
    private boolean isTimelyCopy(UnitReference reference) {
        AdmittedUnit unit = graph.findUnit(reference);
        return unit != null
                && context.getNowMillis() < unit.getArrival().receivedMillis() + UnitFetcher.FETCH_DELAY_MILLIS;
    }

    private void changeScore(int creator, long change) {
        int previousScore = scores[creator];
        scores[creator] = Math.clamp(previousScore + change, 0, MAX_SCORE);
        lateCreators.set(creator, scores[creator] >= LATE_SCORE && creator != context.getOwnIndex());
        if (scores[creator] == 0 && previousScore > 0) {
            slotsByCreator.get(creator).removeRelays();
        }
    }

    private void addCandidateIfAbsent(int peer, long round, int creator) {
        if (resolver.isAbsent(new Slot(round, creator))) {
            slotsByCreator.get(creator).addCandidate(peer);
        }
    }
}
