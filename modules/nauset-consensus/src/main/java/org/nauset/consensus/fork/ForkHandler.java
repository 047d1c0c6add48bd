package org.nauset.consensus.fork;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.PendingUnits;
import org.nauset.consensus.dag.UnitAdmission;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.AlertShare;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.UnitReference;

/** The core's entry point for proofs, muting, the variant quota and alerts. See docs/protocol.md#forks. */
public final class ForkHandler {
    /** What fork handling needs from the rest of the core. The constructor calls none of these. */
    public interface Callbacks {
        /** False until a recovery is confirmed: a lost disk may have sent two alerts, peers sign one more, and a quota can need two. */
        boolean canOpenQuota();

        long getClusterHeight();

        void pushVariants(List<UnitReference> variants);

        /** The result of {@link ForkHandler#getPermission} may have changed for a pending unit. */
        void requestPendingRetry();
    }

    private final UnitGraph graph;
    private final PendingUnits pendingUnits;
    private final Callbacks callbacks;
    private final ForkRegistry registry;
    private final AlertCertificates certificates;
    private final VariantQuota quota;
    private final ForkAnnouncer announcer;
    private final ForkFetchPolicy fetchPolicy;
    private final AlertSender alertSender;
    private final AlertSigner alertSigner;
    private final int quorumSize;
    /** The peers that have reported no forker that was unknown here. */
    private final BitSet agreeingPeers = new BitSet();

    /** @param shareOffenders the signers of an invalid share, to which this class adds */
    public ForkHandler(
            CoreContext context,
            UnitGraph graph,
            PendingUnits pendingUnits,
            BitSet shareOffenders,
            Callbacks callbacks) {
        this.graph = graph;
        this.pendingUnits = pendingUnits;
        this.callbacks = callbacks;
        quorumSize = context.cluster().getCommittee().getQuorumSize();
        registry = new ForkRegistry(context);
        certificates = new AlertCertificates(context, graph, registry, callbacks::requestPendingRetry);
        quota = new VariantQuota(context, registry);
        announcer = new ForkAnnouncer(context, graph, registry, quota, callbacks::pushVariants);
        fetchPolicy = new ForkFetchPolicy(context, registry, quota);
        alertSender = new AlertSender(context, graph, registry, certificates, quota, announcer, shareOffenders);
        alertSigner = new AlertSigner(context, graph, registry);
    }

    public void loadRecords(Map<String, Bytes> safetyRecords) {
        registry.loadRecords(safetyRecords);
        certificates.loadRecords(safetyRecords);
        alertSender.loadRecords(safetyRecords);
        alertSigner.loadRecords(safetyRecords);
    }

    public void handleVerifiedProof(ForkProof proof) {
        if (registry.isMuted(proof.getForker())) {
            return;
        }
        registry.addProof(proof);
        if (callbacks.canOpenQuota()) {
            quota.openQuota(
                    proof, Math.max(graph.getHighestRound(), callbacks.getClusterHeight()), pendingUnits.listUnits());
        }
        fetchPolicy.handleMuting(proof.getForker());
        callbacks.requestPendingRetry();
    }

    public void handlePeerProof(int peer, ForkProof proof) {
        if (registry.verifyNewProof(peer, proof)) {
            handleVerifiedProof(proof);
        }
        fetchPolicy.observeProof(peer, proof.getForker());
    }

    public void handleAlert(int peer, Alert alert) {
        alertSigner.handleAlert(peer, alert);
    }

    public void handleShare(int peer, AlertShare share) {
        alertSender.handleShare(peer, share);
    }

    public void handleCertificate(int peer, AlertCertificate certificate) {
        certificates.handleCertificate(peer, certificate);
    }

    public void handleAdmittedUnit(AdmittedUnit unit) {
        announcer.handleAdmittedUnit(unit);
    }

    /** Charges a muted creator's unit that has no certificate to the quota of peer, which has sent it. */
    public void requestPermission(int peer, UnitReference reference) {
        if (certificates.lacksCertificate(reference)) {
            quota.chargeUnit(peer, reference);
        }
    }

    public UnitAdmission.Permission getPermission(UnitReference reference) {
        if (!certificates.lacksCertificate(reference) || quota.isPermitted(reference)) {
            return UnitAdmission.Permission.GRANTED;
        }
        return certificates.isVerifyingCertificate(reference)
                ? UnitAdmission.Permission.UNDECIDED
                : UnitAdmission.Permission.DENIED;
    }

    /** Sends the due alerts and announcements, and returns when to call it again. */
    public long runStep() {
        return Math.min(alertSender.sendAlertsIfDue(), announcer.announceForksIfDue());
    }

    public void observeKnownForkers(int peer, BitSet knownForkers) {
        if (knownForkers.stream().allMatch(registry::isMuted)) {
            agreeingPeers.set(peer);
        }
    }

    /**
     * True once every forker of an earlier certified own alert is known. Its q - 1 other signers exclude the forker, so any
     * q - 1 peers include an honest one of them.
     */
    public boolean hasLearnedForkers() {
        return agreeingPeers.cardinality() >= quorumSize - 1;
    }

    /** True if a proof or an alert for peer, whose status lists knownForkers, may have been lost. */
    public boolean isLossPossible(int peer, BitSet knownForkers) {
        return registry.isProofOverdue(knownForkers) || alertSender.isShareOverdue(peer);
    }

    /** Sends peer the proofs that knownForkers lacks, and repeats the alerts that were sent before settledMillis. */
    public void repeatMessages(int peer, BitSet knownForkers, long settledMillis) {
        registry.sendMissingProofs(peer, knownForkers);
        alertSender.repeatAlerts(peer, settledMillis);
    }

    /** Call after the graph's floor has advanced. */
    public void pruneAlerts() {
        certificates.pruneCertificates();
        alertSender.pruneAlerts();
    }

    public boolean isMuted(int validatorIndex) {
        return registry.isMuted(validatorIndex);
    }

    public BitSet copyForkers() {
        return registry.copyForkers();
    }

    public List<ForkProof> listProofs() {
        return registry.listProofs();
    }

    public ForkFetchPolicy getFetchPolicy() {
        return fetchPolicy;
    }

    public AlertSender getAlertSender() {
        return alertSender;
    }

    public AlertCertificates getCertificates() {
        return certificates;
    }
}
