package org.nauset.consensus.fork;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.AlertShare;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.threshold.ShareCombiner;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.UnitReference;

/**
 * Certifies which units of a forker each validator had admitted. A validator signs few alerts per sender and forker,
 * which bounds the admissible variants of a unit. Alerts are signed with the checkpoint shares: a certificate is one
 * signature, and it travels only with the units that it lists.
 */
public final class AlertExchange {
    /**
     * Per sender and forker. A sender that has lost its disk may admit further units of the forker before it receives the
     * proof again, and then needs another alert. More than half of the honest validators sign each certificate, so a lying
     * sender obtains fewer than twice this many.
     */
    private static final int MAX_SIGNED_ALERTS = 3;

    private static final String OWN_ALERT_PREFIX = "alert/";
    private static final String CHOICE_PREFIX = "alert-choice/";
    private static final String CERTIFICATE_PREFIX = "alert-certificate/";

    private record OwnAlert(Alert alert, Digest digest, ShareCombiner.Collector collector) {}

    private final ClusterContext cluster;
    private final int ownIndex;
    private final SigningKey shareKey;
    private final UnitGraph graph;
    private final ForkRegistry forks;
    private final CorePorts ports;
    private final ShareCombiner combiner;
    /** Durable and not yet certified, by forker. */
    private final Map<Integer, OwnAlert> ownAlerts = new TreeMap<>();
    // The next four are keyed by formatKey.
    private final Set<String> signingKeys = new HashSet<>();

    private final NavigableSet<String> choices = new TreeSet<>();
    private final Map<String, Bytes> durableShares = new HashMap<>();
    private final Map<String, AlertCertificate> certificates = new TreeMap<>();
    private final NavigableMap<UnitReference, AlertCertificate> certificatesByUnit = new TreeMap<>();
    private final BitSet forgingPeers = new BitSet();

    public AlertExchange(
            ClusterContext cluster,
            int ownIndex,
            SigningKey shareKey,
            UnitGraph graph,
            ForkRegistry forks,
            CorePorts ports) {
        this.cluster = cluster;
        this.ownIndex = ownIndex;
        this.shareKey = shareKey;
        this.graph = graph;
        this.forks = forks;
        this.ports = ports;
        combiner = new ShareCombiner(cluster.getCheckpointThresholdKey(), cluster.getSchemes(), ports.tasks());
    }

    /** Call after the fork proofs are loaded. An empty value is a deleted record. */
    public void loadRecords(Map<String, Bytes> safetyRecords) {
        new TreeMap<>(safetyRecords).forEach((key, value) -> {
            if (key.startsWith(CHOICE_PREFIX)) {
                choices.add(key.substring(CHOICE_PREFIX.length()));
            } else if (key.startsWith(CERTIFICATE_PREFIX) && !value.isEmpty()) {
                indexCertificate((AlertCertificate) PeerMessage.decode(value));
            } else if (key.startsWith(OWN_ALERT_PREFIX) && !value.isEmpty()) {
                Alert alert = (Alert) PeerMessage.decode(value);
                if (forks.isMuted(alert.forker())) {
                    collectShares(alert);
                }
            }
        });
    }

    /** Mutes a new forker and lists its admitted units. The alert precedes the proof in the log, so no proof lacks it. */
    public void raiseAlert(ForkProof proof) {
        int forker = proof.getForker();
        List<UnitReference> units = LongStream.rangeClosed(graph.getFloor(), graph.getHighestRound())
                .mapToObj(round -> graph.findFirstUnit(round, forker))
                .filter(Objects::nonNull)
                .map(AdmittedUnit::getReference)
                .toList();
        if (units.isEmpty()) {
            forks.addProof(proof);
            return;
        }
        Alert alert = new Alert(ownIndex, forker, units);
        ports.store().putSafetyRecord(OWN_ALERT_PREFIX + forker, alert.encode());
        forks.addProof(proof);
        // Peers sign only MAX_SIGNED_ALERTS alerts. A restart without the proof would produce another.
        ports.store().requestSync(() -> {
            collectShares(alert);
            ports.network().broadcast(alert);
        });
    }

    /** Sends the own alerts that still lack this peer's share. */
    public void repeatAlerts(int peer) {
        for (OwnAlert own : ownAlerts.values()) {
            if (!own.collector().hasShare(peer)) {
                ports.network().send(peer, own.alert());
            }
        }
    }

    public void handleAlert(int peer, Alert alert) {
        // The round limits keep a lying sender from storing a long or lasting certificate here.
        if (alert.sender() != peer
                || !forks.isMuted(alert.forker())
                || alert.units().isEmpty()
                || alert.units().getLast().round() > graph.getCeiling()
                || alert.units().size()
                        > graph.getCeiling()
                                - graph.getCertifiedHeight()
                                + cluster.getParameters().gcDepth()) {
            return;
        }
        String key = formatKey(alert);
        Digest digest = alert.computeDigest();
        if (!choices.contains(key)) {
            String prefix = formatKeyPrefix(alert);
            if (choices.subSet(prefix, prefix + Character.MAX_VALUE).size() >= MAX_SIGNED_ALERTS) {
                return;
            }
            choices.add(key);
            ports.store().putSafetyRecord(CHOICE_PREFIX + key, digest.toBytes());
        }
        Bytes share = durableShares.get(key);
        if (share != null) {
            ports.network().send(peer, new AlertShare(alert.forker(), digest, share));
        } else if (signingKeys.add(key)) {
            // Sending the share before the choice is durable would permit a further choice after a restart.
            ports.store().requestSync(() -> sendShare(alert));
        }
    }

    /** Signs on a worker: f simultaneous forkers cause f times q alerts. */
    private void sendShare(Alert alert) {
        ports.tasks().runTask(TaskRunner.Priority.VERIFICATION, () -> signAlert(alert), share -> {
            signingKeys.remove(formatKey(alert));
            durableShares.put(formatKey(alert), share);
            ports.network().send(alert.sender(), new AlertShare(alert.forker(), alert.computeDigest(), share));
        });
    }

    public void handleShare(int peer, AlertShare share) {
        OwnAlert own = ownAlerts.get(share.forker());
        if (own != null && own.digest().equals(share.alertDigest())) {
            own.collector().addShare(peer, share.share());
        }
    }

    /** Verifies on the consensus thread, since the listed unit is the next message, but only if it certifies a new unit. */
    public void handleCertificate(int peer, AlertCertificate certificate) {
        Alert alert = certificate.alert();
        if (!forks.isMuted(alert.forker())
                || forgingPeers.get(peer)
                || certificates.containsKey(formatKey(alert))
                || alert.units().stream()
                        .allMatch(unit -> unit.round() < graph.getFloor() || certificatesByUnit.containsKey(unit))) {
            return;
        }
        if (cluster.getCheckpointKey()
                .verify(
                        alert.createSignedMessage(cluster.getSigningContext()),
                        certificate.signature().toByteArray())) {
            storeCertificate(certificate);
        } else {
            forgingPeers.set(peer);
        }
    }

    /** A certificate that lists the unit. */
    public @Nullable AlertCertificate findCertificate(UnitReference reference) {
        return certificatesByUnit.get(reference);
    }

    /** Deletes the certificates whose units are all below the floor. */
    public void pruneCertificates() {
        certificatesByUnit
                .headMap(new UnitReference(0, graph.getFloor(), Digest.ZERO))
                .clear();
        certificates.entrySet().removeIf(entry -> {
            boolean isObsolete = isObsolete(entry.getValue().alert());
            if (isObsolete) {
                ports.store().putSafetyRecord(CERTIFICATE_PREFIX + entry.getKey(), Bytes.EMPTY);
            }
            return isObsolete;
        });
    }

    private boolean isObsolete(Alert alert) {
        return alert.units().isEmpty() || alert.units().getLast().round() < graph.getFloor();
    }

    private void collectShares(Alert alert) {
        ShareCombiner.Collector collector =
                combiner.createCollector(alert.createSignedMessage(cluster.getSigningContext()), signature -> {
                    storeCertificate(new AlertCertificate(alert, signature));
                    ownAlerts.remove(alert.forker());
                    ports.store().putSafetyRecord(OWN_ALERT_PREFIX + alert.forker(), Bytes.EMPTY);
                });
        ownAlerts.put(alert.forker(), new OwnAlert(alert, alert.computeDigest(), collector));
        collector.addShare(ownIndex, signAlert(alert));
    }

    private Bytes signAlert(Alert alert) {
        return Bytes.wrap(shareKey.sign(alert.createSignedMessage(cluster.getSigningContext())));
    }

    private void storeCertificate(AlertCertificate certificate) {
        ports.store().putSafetyRecord(CERTIFICATE_PREFIX + formatKey(certificate.alert()), certificate.encode());
        indexCertificate(certificate);
    }

    private void indexCertificate(AlertCertificate certificate) {
        certificates.put(formatKey(certificate.alert()), certificate);
        certificate.alert().units().forEach(unit -> certificatesByUnit.putIfAbsent(unit, certificate));
    }

    private static String formatKey(Alert alert) {
        return formatKeyPrefix(alert) + alert.computeDigest();
    }

    private static String formatKeyPrefix(Alert alert) {
        return alert.sender() + "/" + alert.forker() + "/";
    }
}
