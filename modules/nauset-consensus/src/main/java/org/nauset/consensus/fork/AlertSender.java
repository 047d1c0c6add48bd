package org.nauset.consensus.fork;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.AlertShare;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.threshold.ShareCombiner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitReference;

/**
 * Has a quorum certify the units of muted creators that this validator has admitted without a certificate. Every alert
 * costs every validator a signature and a sync, so it is sent only when a peer needs it or no {@link VariantQuota} is
 * open. Peers sign few alerts per forker, so the second one closes the quota. See journal/fork-alerts.md.
 */
public final class AlertSender {
    /** Liars can demand alerts, so the second one waits until the honest pushes have arrived. */
    private static final long MIN_QUOTA_MILLIS = 1000;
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
    private final VariantQuota quota;
    private final ForkAnnouncer announcer;
    private final ShareCombiner combiner;

    /** Not yet certified, by digest. */
    private final Map<Digest, OpenAlert> openAlerts = new TreeMap<>();

    /** The forkers without a quota whose units have all been listed. */
    private final BitSet finishedForkers = new BitSet();
    /** The forkers that have had an alert since the start. */
    private final BitSet alertedForkers = new BitSet();

    private final BitSet demandedForkers = new BitSet();
    private final BitSet demandingPeers = new BitSet();
    private final BitSet unsyncedForkers = new BitSet();
    /** The peers that have requested a unit without a certificate. */
    private final NavigableMap<UnitReference, BitSet> requestersByUnit = new TreeMap<>();

    private final List<AlertCertificate> newCertificates = new ArrayList<>();
    private long nextAlertMillis = Long.MIN_VALUE;

    AlertSender(
            CoreContext context,
            UnitGraph graph,
            ForkRegistry forks,
            AlertCertificates certificates,
            VariantQuota quota,
            ForkAnnouncer announcer,
            BitSet shareOffenders) {
        this.quota = quota;
        this.announcer = announcer;
        this.context = context;
        this.graph = graph;
        this.forks = forks;
        this.certificates = certificates;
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
        BitSet dueForkers = listDueForkers();
        if (dueForkers.isEmpty()) {
            return demandedForkers.isEmpty() ? Long.MAX_VALUE : context.getNowMillis() + MIN_ALERT_INTERVAL_MILLIS;
        }
        if (context.getNowMillis() < nextAlertMillis) {
            return nextAlertMillis;
        }
        nextAlertMillis = context.getNowMillis() + Math.max(MIN_ALERT_INTERVAL_MILLIS, context.getValidatorCount());
        List<UnitReference> units = new ArrayList<>();
        for (int forker : dueForkers.stream().toArray()) {
            if (alertedForkers.get(forker)) {
                quota.closeQuota(forker);
            }
            alertedForkers.set(forker);
            demandedForkers.clear(forker);
            finishedForkers.set(forker, !quota.isOpen(forker));
            List<UnitReference> forkerUnits = listUnitsWithoutAlert(forker);
            if (units.size() + forkerUnits.size() > Alert.MAX_UNIT_COUNT) {
                sendAlerts(units);
                units.clear();
            }
            units.addAll(forkerUnits);
        }
        sendAlerts(units);
        return Long.MAX_VALUE;
    }

    /**
     * Returns whether to send an admitted unit to peer. A peer that names an uncertified unit for the second time has
     * probably refused it, which demands an alert.
     */
    public boolean recordRequest(int peer, UnitReference unit, BooleanSupplier isNamed) {
        if (!certificates.lacksCertificate(unit)) {
            return true;
        }
        if (!quota.isOpen(unit.creator())) {
            return false;
        }
        if (isNamed.getAsBoolean() && needsAlert(Objects.requireNonNull(graph.findUnit(unit)))) {
            BitSet requesters = requestersByUnit.computeIfAbsent(unit, _ -> new BitSet());
            if (requesters.get(peer)) {
                demandedForkers.set(unit.creator());
                demandingPeers.set(peer);
            }
            requesters.set(peer);
        }
        return true;
    }

    /** True if a peer may need the unit's parent list. */
    public boolean linksForker(AdmittedUnit unit) {
        return forks.linksForker(unit.getHeader());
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

    /** True if peer needs a certificate for units of one of these creators, which is expected within a round trip. */
    public boolean isAwaitingCertificate(int peer, BitSet creators) {
        return listUncertifiedForkers().stream()
                .anyMatch(forker -> creators.get(forker) && (demandingPeers.get(peer) || !quota.isOpen(forker)));
    }

    /** Returns the own alerts that were certified since the previous call, if their units have not been pushed. */
    public List<AlertCertificate> takeNewCertificates() {
        List<AlertCertificate> taken = List.copyOf(newCertificates);
        newCertificates.clear();
        return taken;
    }

    /** Gives up the alerts whose units are all below the floor. */
    public void pruneAlerts() {
        requestersByUnit
                .headMap(new UnitReference(0, graph.getFloor(), Digest.ZERO))
                .clear();
        openAlerts.entrySet().stream()
                .filter(entry -> entry.getValue().alert().getHighestRound() < graph.getFloor())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeAlert);
    }

    private BitSet listUncertifiedForkers() {
        BitSet forkers = listDueForkers();
        forkers.or(unsyncedForkers);
        for (OpenAlert open : openAlerts.values()) {
            if (context.getNowMillis() < open.createdMillis() + CERTIFICATION_MILLIS) {
                forkers.or(open.forkers());
            }
        }
        return forkers;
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

    private BitSet listDueForkers() {
        BitSet forkers = forks.copyForkers();
        forkers.andNot(finishedForkers);
        for (int forker = forkers.nextSetBit(0); forker >= 0; forker = forkers.nextSetBit(forker + 1)) {
            boolean isPostponed = alertedForkers.get(forker)
                    && quota.isOpenedAfter(forker, context.getNowMillis() - MIN_QUOTA_MILLIS);
            forkers.set(forker, !quota.isOpen(forker) || (demandedForkers.get(forker) && !isPostponed));
        }
        return forkers;
    }

    private List<UnitReference> listUnitsWithoutAlert(int forker) {
        return LongStream.rangeClosed(graph.getFloor(), graph.getHighestRound())
                .mapToObj(round -> graph.listVariants(round, forker))
                .flatMap(List::stream)
                .filter(this::needsAlert)
                .map(AdmittedUnit::getReference)
                .toList();
    }

    /** True if peers may fetch the unit from here, and neither a certificate nor an open alert lists it. */
    private boolean needsAlert(AdmittedUnit unit) {
        return !graph.isInOldBlock(unit)
                && certificates.findCertificate(unit.getReference()) == null
                && openAlerts.values().stream().noneMatch(open -> open.alert().listsUnit(unit.getReference()));
    }

    private void sendAlerts(List<UnitReference> units) {
        for (List<UnitReference> part : Lists.partition(units.stream().sorted().toList(), Alert.MAX_UNIT_COUNT)) {
            sendAlert(new Alert(context.getOwnIndex(), List.copyOf(part)));
        }
    }

    private void sendAlert(Alert alert) {
        // Peers sign an alert only after its proofs.
        announcer.announceForks();
        Digest digest = alert.computeDigest();
        BitSet forkers = alert.collectForkers();
        context.ports().store().putSafetyRecord(KEY_PREFIX + digest, alert.encode());
        unsyncedForkers.or(forkers);
        // Peers sign few alerts per forker. A restart without this record would produce another.
        context.ports().store().requestSync(() -> {
            unsyncedForkers.andNot(forkers);
            context.outbox().broadcast(alert);
            collectShares(alert, digest, forkers);
        });
    }

    private void collectShares(Alert alert, Digest digest, BitSet forkers) {
        byte[] message = Alert.createSignedMessage(context.cluster().getEpochSigningContext(), digest);
        ShareCombiner.Collector collector = combiner.createCollector(message, signature -> {
            AlertCertificate certificate = new AlertCertificate(alert, signature);
            certificates.storeCertificate(digest, certificate);
            if (demandingPeers.isEmpty() && !alert.hasVariants()) {
                newCertificates.add(certificate);
            }
            closeAlert(digest);
        });
        openAlerts.put(digest, new OpenAlert(alert, forkers, collector, context.getNowMillis()));
        collector.addShare(
                context.getOwnIndex(),
                Bytes.wrap(context.keys().checkpointShareKey().sign(message)));
    }
}
