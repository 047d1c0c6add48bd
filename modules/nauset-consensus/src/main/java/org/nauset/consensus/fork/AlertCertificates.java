package org.nauset.consensus.fork;

import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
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

    /** The certificates that await a verdict, each with the peer that sent it first. */
    private final Map<AlertCertificate, Integer> unverified = new LinkedHashMap<>();

    private final BitSet forgingPeers = new BitSet();
    private boolean isVerifying;

    /** @param verdictListener runs after each verification, whatever its result */
    AlertCertificates(CoreContext context, UnitGraph graph, ForkRegistry forks, Runnable verdictListener) {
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
                || !isNeeded(certificate)
                || unverified.putIfAbsent(certificate, peer) != null) {
            return;
        }
        startVerification();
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

    /** One task runs at a time, so the certificates that arrive meanwhile share one pairing. */
    private void startVerification() {
        if (isVerifying || unverified.isEmpty()) {
            return;
        }
        isVerifying = true;
        List<AlertCertificate> batch = List.copyOf(unverified.keySet());
        context.ports().tasks().runTask(TaskRunner.Priority.CRITICAL, () -> selectValidCertificates(batch), valid -> {
            isVerifying = false;
            valid.forEach(this::storeCertificate);
            for (AlertCertificate certificate : batch) {
                int peer = Objects.requireNonNull(unverified.remove(certificate));
                if (valid.size() < batch.size() && !valid.containsValue(certificate)) {
                    forgingPeers.set(peer);
                }
            }
            unverified.entrySet().removeIf(entry -> forgingPeers.get(entry.getValue()) || !isNeeded(entry.getKey()));
            startVerification();
            verdictListener.run();
        });
    }

    private boolean isNeeded(AlertCertificate certificate) {
        return certificate.alert().units().reversed().stream().anyMatch(this::lacksCertificate);
    }

    /** Runs on a worker. The keys are the digests of the alerts. */
    private Map<Digest, AlertCertificate> selectValidCertificates(List<AlertCertificate> batch) {
        ClusterContext cluster = context.cluster();
        List<Digest> digests = batch.stream()
                .map(certificate -> certificate.alert().computeDigest())
                .toList();
        List<byte[]> messages = digests.stream()
                .map(digest -> Alert.createSignedMessage(cluster.getEpochSigningContext(), digest))
                .toList();
        List<byte[]> signatures = batch.stream()
                .map(certificate -> certificate.signature().toByteArray())
                .toList();
        boolean areAllValid = batch.size() > 1
                && cluster.getSchemes().verifySignatures(cluster.getCheckpointKey(), messages, signatures);
        Map<Digest, AlertCertificate> valid = new LinkedHashMap<>();
        for (int index = 0; index < batch.size(); index++) {
            if (areAllValid || cluster.getCheckpointKey().verify(messages.get(index), signatures.get(index))) {
                valid.put(digests.get(index), batch.get(index));
            }
        }
        return valid;
    }
}
