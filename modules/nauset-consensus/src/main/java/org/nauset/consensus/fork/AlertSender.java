package org.nauset.consensus.fork;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.AlertShare;
import org.nauset.consensus.message.FetchReply;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.threshold.ShareCombiner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitReference;

/**
 * Has a quorum certify the units that this validator admitted before it muted their creators. One alert covers all
 * forkers that were muted since the previous one, because every alert costs every validator a signature and a pairing.
 * See journal/fork-alerts.md.
 */
public final class AlertSender {
    /** A fork stops the rounds, so peers lack only units that are at most this far below the newest own one. */
    public static final int RECENT_ROUND_COUNT = 2;

    /** Alerts are at least this far apart, and 1 ms per validator, because their cost grows with the validator count. */
    private static final long MIN_ALERT_INTERVAL_MILLIS = 40;
    /** The longest round trip between busy validators. An alert that is still uncertified then may lack a quorum. */
    private static final long CERTIFICATION_MILLIS = 800;

    private static final String KEY_PREFIX = "alert/";

    private record OpenAlert(Alert alert, BitSet forkers, ShareCombiner.Collector collector, long createdMillis) {}

    private final CoreContext context;
    private final UnitGraph graph;
    private final ForkRegistry forks;
    private final AlertCertificates certificates;
    private final ShareCombiner combiner;

    /** Not yet certified, by digest. */
    private final Map<Digest, OpenAlert> openAlerts = new TreeMap<>();

    /** The forkers whose units have been examined since the start. */
    private final BitSet examinedForkers = new BitSet();

    private final BitSet unsyncedForkers = new BitSet();
    private final NavigableMap<UnitReference, BitSet> listingPeers = new TreeMap<>();
    private final List<AlertCertificate> newCertificates = new ArrayList<>();
    /** By forker, until when peers are expected to push its units, once the own alert is certified. */
    private final long[] pushDeadlinesMillis;

    private long nextAlertMillis = Long.MIN_VALUE;

    public AlertSender(
            CoreContext context,
            UnitGraph graph,
            ForkRegistry forks,
            AlertCertificates certificates,
            BitSet shareOffenders) {
        this.context = context;
        this.graph = graph;
        this.forks = forks;
        this.certificates = certificates;
        pushDeadlinesMillis = new long[context.getValidatorCount()];
        Arrays.fill(pushDeadlinesMillis, Long.MIN_VALUE);
        combiner = new ShareCombiner(
                context.cluster().getCheckpointThresholdKey(),
                context.cluster().getSchemes(),
                context.ports().tasks(),
                shareOffenders);
    }

    /** An empty value is a deleted record. */
    public void loadRecords(Map<String, Bytes> safetyRecords) {
        safetyRecords.forEach((key, value) -> {
            if (key.startsWith(KEY_PREFIX) && !value.isEmpty()) {
                Alert alert = (Alert) PeerMessage.decode(value);
                collectShares(alert, alert.computeDigest(), alert.collectForkers());
            }
        });
    }

    /** Returns when to call it again. After a restart it finds the units whose alert did not reach the disk. */
    public long sendAlertsIfDue() {
        if (forks.getForkerCount() == examinedForkers.cardinality()) {
            return Long.MAX_VALUE;
        }
        if (context.getNowMillis() < nextAlertMillis) {
            return nextAlertMillis;
        }
        nextAlertMillis = context.getNowMillis() + Math.max(MIN_ALERT_INTERVAL_MILLIS, context.getValidatorCount());
        List<UnitReference> units = new ArrayList<>();
        for (int forker : listNewForkers().stream().toArray()) {
            examinedForkers.set(forker);
            List<UnitReference> forkerUnits = listUnitsWithoutAlert(forker);
            if (units.size() + forkerUnits.size() > Alert.MAX_UNIT_COUNT) {
                sendAlert(units);
                units.clear();
            }
            units.addAll(forkerUnits);
        }
        sendAlert(units);
        return Long.MAX_VALUE;
    }

    /** Covers an own unit that becomes durable after the alert, or that links a muted creator because a quorum needs it. */
    public void handleAdmittedUnit(AdmittedUnit unit) {
        if (unit.getReference().creator() == context.getOwnIndex()) {
            broadcastParentList(unit, examinedForkers);
        }
    }

    /** True if a peer may need the unit's parent list. */
    public boolean linksForker(AdmittedUnit unit) {
        return unit.getHeader().strongParentCreators().intersects(examinedForkers);
    }

    /** A peer's alert shows which recent units need not be pushed to it. */
    public void observeAlert(int peer, Alert alert) {
        long lowestRound = graph.getNewestRound(context.getOwnIndex()) - RECENT_ROUND_COUNT;
        listingPeers.headMap(new UnitReference(0, lowestRound, Digest.ZERO)).clear();
        alert.units().reversed().stream()
                .takeWhile(unit -> unit.round() >= lowestRound)
                .filter(unit -> graph.findUnit(unit) != null)
                .forEach(unit ->
                        listingPeers.computeIfAbsent(unit, _ -> new BitSet()).set(peer));
    }

    public boolean isListedBy(int peer, UnitReference recentUnit) {
        BitSet peers = listingPeers.get(recentUnit);
        return peers != null && peers.get(peer);
    }

    /** True if an alert that should be certified by now lacks this peer's share. */
    public boolean isShareOverdue(int peer) {
        return !listUnsignedAlerts(peer, context.getNowMillis() - CERTIFICATION_MILLIS)
                .isEmpty();
    }

    /** Sends the alerts from before settledMillis that still lack this peer's share. */
    public void repeatAlerts(int peer, long settledMillis) {
        listUnsignedAlerts(peer, settledMillis)
                .forEach(alert -> context.ports().network().send(peer, alert));
    }

    public void handleShare(int peer, AlertShare share) {
        OpenAlert open = openAlerts.get(share.alertDigest());
        if (open != null) {
            open.collector().addShare(peer, share.share());
        }
    }

    /** True if a certificate for units of one of these creators is expected within a round trip. */
    public boolean isAwaitingCertificate(BitSet creators) {
        return listUncertifiedForkers().intersects(creators);
    }

    /** The forkers whose units peers are about to push. Their alerts take about as long as the own one. */
    BitSet listPushedForkers() {
        BitSet forkers = listUncertifiedForkers();
        long nowMillis = context.getNowMillis();
        examinedForkers.stream()
                .filter(forker -> nowMillis < pushDeadlinesMillis[forker])
                .forEach(forkers::set);
        return forkers;
    }

    /** Returns the own alerts that were certified since the previous call. */
    public List<AlertCertificate> takeNewCertificates() {
        List<AlertCertificate> taken = List.copyOf(newCertificates);
        newCertificates.clear();
        return taken;
    }

    /** Gives up the alerts whose units are all below the floor. */
    public void pruneAlerts() {
        openAlerts.entrySet().stream()
                .filter(entry -> entry.getValue().alert().getHighestRound() < graph.getFloor())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeAlert);
    }

    private BitSet listUncertifiedForkers() {
        BitSet forkers = listNewForkers();
        forkers.or(unsyncedForkers);
        for (OpenAlert open : openAlerts.values()) {
            if (context.getNowMillis() < open.createdMillis() + CERTIFICATION_MILLIS) {
                forkers.or(open.forkers());
            }
        }
        return forkers;
    }

    /** A peer with another variant cannot match the control hash. The list also exposes forks that nobody has proven yet. */
    private void broadcastParentList(@Nullable AdmittedUnit ownUnit, BitSet forkers) {
        if (ownUnit != null && ownUnit.getHeader().strongParentCreators().intersects(forkers)) {
            context.outbox().broadcast(new FetchReply(ownUnit.getReference(), ownUnit.getStrongParentDigests()));
        }
    }

    private List<Alert> listUnsignedAlerts(int peer, long beforeMillis) {
        return openAlerts.values().stream()
                .filter(open ->
                        open.createdMillis() < beforeMillis && !open.collector().hasShare(peer))
                .map(OpenAlert::alert)
                .toList();
    }

    private void closeAlert(Digest digest) {
        openAlerts.remove(digest);
        context.ports().store().putSafetyRecord(KEY_PREFIX + digest, Bytes.EMPTY);
    }

    private BitSet listNewForkers() {
        BitSet forkers = forks.copyForkers();
        forkers.andNot(examinedForkers);
        return forkers;
    }

    /** The units that peers may fetch from here and that neither a certificate nor an open alert lists. */
    private List<UnitReference> listUnitsWithoutAlert(int forker) {
        return LongStream.rangeClosed(graph.getFloor(), graph.getHighestRound())
                .mapToObj(round -> graph.findFirstUnit(round, forker))
                .filter(unit -> unit != null && !graph.isInOldBlock(unit))
                .map(AdmittedUnit::getReference)
                .filter(unit -> certificates.findCertificate(unit) == null
                        && openAlerts.values().stream()
                                .noneMatch(open -> open.alert().listsUnit(unit)))
                .toList();
    }

    private void sendAlert(List<UnitReference> units) {
        if (units.isEmpty()) {
            forks.broadcastNewProofs();
            return;
        }
        Alert alert = new Alert(context.getOwnIndex(), units.stream().sorted().toList());
        Digest digest = alert.computeDigest();
        BitSet forkers = alert.collectForkers();
        context.ports().store().putSafetyRecord(KEY_PREFIX + digest, alert.encode());
        unsyncedForkers.or(forkers);
        // Peers sign few alerts per forker. A restart without this record would produce another.
        context.ports().store().requestSync(() -> {
            unsyncedForkers.andNot(forkers);
            forks.broadcastNewProofs();
            context.outbox().broadcast(alert);
            long newestRound = graph.getNewestRound(context.getOwnIndex());
            for (long round = newestRound - RECENT_ROUND_COUNT + 1; round <= newestRound; round++) {
                broadcastParentList(graph.findFirstUnit(round, context.getOwnIndex()), forkers);
            }
            collectShares(alert, digest, forkers);
        });
    }

    private void collectShares(Alert alert, Digest digest, BitSet forkers) {
        byte[] message = Alert.createSignedMessage(context.cluster().getEpochSigningContext(), digest);
        long startMillis = context.getNowMillis();
        ShareCombiner.Collector collector = combiner.createCollector(message, signature -> {
            AlertCertificate certificate = new AlertCertificate(alert, signature);
            certificates.storeCertificate(digest, certificate);
            newCertificates.add(certificate);
            closeAlert(digest);
            long nowMillis = context.getNowMillis();
            long deadlineMillis = nowMillis + Math.min(nowMillis - startMillis, CERTIFICATION_MILLIS);
            forkers.stream().forEach(forker -> pushDeadlinesMillis[forker] = deadlineMillis);
        });
        openAlerts.put(digest, new OpenAlert(alert, forkers, collector, startMillis));
        collector.addShare(
                context.getOwnIndex(),
                Bytes.wrap(context.keys().checkpointShareKey().sign(message)));
    }
}
