package org.nauset.consensus.fork;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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
 * Certifies which units of a forker each validator had admitted. A validator signs one alert per sender and forker, so
 * at most n variants of a unit are ever admissible. Alerts are signed with the checkpoint shares: a certificate is one
 * signature, and it travels only with the units that it lists.
 */
public final class AlertExchange {
    private static final String OWN_ALERT_PREFIX = "alert/";
    private static final String CHOICE_PREFIX = "alert-choice/";
    private static final String CERTIFICATE_PREFIX = "alert-certificate/";

    private record OwnAlert(Alert alert, ShareCombiner.Collector collector) {}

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

    private final Map<String, Digest> choices = new HashMap<>();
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
                choices.put(key.substring(CHOICE_PREFIX.length()), Digest.decode(value));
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
        // Peers sign only the first alert that they see. A restart without the proof would produce another.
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
        Digest choice = choices.putIfAbsent(key, digest);
        if (choice == null) {
            ports.store().putSafetyRecord(CHOICE_PREFIX + key, digest.toBytes());
        } else if (!choice.equals(digest)) {
            return;
        }
        Bytes share = durableShares.get(key);
        if (share != null) {
            ports.network().send(peer, new AlertShare(alert.forker(), share));
            return;
        }
        // Sending the share before the choice is durable would permit a second choice after a restart.
        if (signingKeys.add(key)) {
            ports.store().requestSync(() -> sendShare(alert));
        }
    }

    /** Signs on a worker: f simultaneous forkers cause f times q alerts. */
    private void sendShare(Alert alert) {
        ports.tasks().runTask(TaskRunner.Priority.VERIFICATION, () -> signAlert(alert), share -> {
            signingKeys.remove(formatKey(alert));
            durableShares.put(formatKey(alert), share);
            ports.network().send(alert.sender(), new AlertShare(alert.forker(), share));
        });
    }

    public void handleShare(int peer, AlertShare share) {
        OwnAlert own = ownAlerts.get(share.forker());
        if (own != null) {
            own.collector().addShare(peer, share.share());
        }
    }

    /** Verifies on the consensus thread, since the listed unit is the next message. It happens at most once per sender and forker, and only if the certificate lists a further unit. */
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
        ownAlerts.put(alert.forker(), new OwnAlert(alert, collector));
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
        return alert.sender() + "/" + alert.forker();
    }
}
