package org.nauset.consensus.fork;

import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitReference;

/** The certified alerts that list a unit at or above the floor. A certificate travels only with units that it lists. */
public final class AlertCertificates {
    /** An honest reply carries a few certificates. The units after one that exceeds this limit are fetched again. */
    private static final int MAX_UNVERIFIED_PER_PEER = 8;

    private static final String KEY_PREFIX = "alert-certificate/";

    private final CoreContext context;
    private final UnitGraph graph;
    private final ForkRegistry forks;
    private final Runnable verdictListener;

    /** By the digest of the alert. */
    private final Map<Digest, AlertCertificate> certificates = new TreeMap<>();

    private final NavigableMap<UnitReference, AlertCertificate> certificatesByUnit = new TreeMap<>();

    /** The certificates that workers are verifying, each with the peer that sent it first. */
    private final Map<AlertCertificate, Integer> unverified = new LinkedHashMap<>();

    private final BitSet forgingPeers = new BitSet();

    /** @param verdictListener runs after each verification, whatever its result */
    public AlertCertificates(CoreContext context, UnitGraph graph, ForkRegistry forks, Runnable verdictListener) {
        this.context = context;
        this.graph = graph;
        this.forks = forks;
        this.verdictListener = verdictListener;
    }

    /** An empty value is a deleted record. */
    public void loadRecords(Map<String, Bytes> safetyRecords) {
        safetyRecords.forEach((key, value) -> {
            if (key.startsWith(KEY_PREFIX) && !value.isEmpty()) {
                AlertCertificate certificate = (AlertCertificate) PeerMessage.decode(value);
                indexCertificate(certificate.alert().computeDigest(), certificate);
            }
        });
    }

    /** Verifies the certificate on a worker, if it lists a unit that needs one. */
    public void handleCertificate(int peer, AlertCertificate certificate) {
        if (forgingPeers.get(peer)
                || Collections.frequency(unverified.values(), peer) >= MAX_UNVERIFIED_PER_PEER
                || certificate.alert().units().reversed().stream().noneMatch(this::lacksCertificate)
                || unverified.putIfAbsent(certificate, peer) != null) {
            return;
        }
        context.ports()
                .tasks()
                .runTask(TaskRunner.Priority.VERIFICATION, () -> verifyCertificate(certificate), alertDigest -> {
                    unverified.remove(certificate);
                    if (alertDigest.isPresent()) {
                        storeCertificate(alertDigest.get(), certificate);
                    } else {
                        forgingPeers.set(peer);
                    }
                    verdictListener.run();
                });
    }

    /** A verified certificate that lists the unit. */
    public @Nullable AlertCertificate findCertificate(UnitReference unit) {
        return certificatesByUnit.get(unit);
    }

    /** True if the unit is of a muted creator, and no verified certificate lists it. */
    public boolean lacksCertificate(UnitReference unit) {
        return forks.isMuted(unit.creator()) && unit.round() >= graph.getFloor() && findCertificate(unit) == null;
    }

    /** True if a certificate that lists the unit is being verified. */
    public boolean isVerifyingCertificate(UnitReference unit) {
        return unverified.keySet().stream()
                .anyMatch(certificate -> certificate.alert().listsUnit(unit));
    }

    /** Deletes the certificates whose units are all below the floor. */
    public void pruneCertificates() {
        certificatesByUnit
                .headMap(new UnitReference(0, graph.getFloor(), Digest.ZERO))
                .clear();
        certificates.entrySet().removeIf(entry -> {
            boolean isObsolete = entry.getValue().alert().getHighestRound() < graph.getFloor();
            if (isObsolete) {
                context.ports().store().putSafetyRecord(KEY_PREFIX + entry.getKey(), Bytes.EMPTY);
            }
            return isObsolete;
        });
    }

    void storeCertificate(Digest alertDigest, AlertCertificate certificate) {
        context.ports().store().putSafetyRecord(KEY_PREFIX + alertDigest, certificate.encode());
        indexCertificate(alertDigest, certificate);
    }

    private void indexCertificate(Digest alertDigest, AlertCertificate certificate) {
        certificates.put(alertDigest, certificate);
        certificate.alert().units().forEach(unit -> certificatesByUnit.putIfAbsent(unit, certificate));
    }

    /** Runs on a worker. Returns the digest of the alert, or empty if the signature is invalid. */
    private Optional<Digest> verifyCertificate(AlertCertificate certificate) {
        ClusterContext cluster = context.cluster();
        Digest alertDigest = certificate.alert().computeDigest();
        byte[] message = Alert.createSignedMessage(cluster.getEpochSigningContext(), alertDigest);
        return cluster.getCheckpointKey()
                        .verify(message, certificate.signature().toByteArray())
                ? Optional.of(alertDigest)
                : Optional.empty();
    }
}
