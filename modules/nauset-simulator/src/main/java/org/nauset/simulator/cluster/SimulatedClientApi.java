package org.nauset.simulator.cluster;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ledger.ClientRecord;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.simulator.adversary.ClientTreatment;
import org.nauset.simulator.workload.ClientApi;
import org.nauset.validator.submission.CreditAllocator;

/** Connects the workload to whichever process a validator is running. */
record SimulatedClientApi(SimulatedValidator validator) implements ClientApi {
    @Override
    public @Nullable Object findProcessToken() {
        SimulatedProcess process = validator.findProcess();
        boolean isRetired = process != null
                && process.findStatus() != null
                && process.getEpochStatus().role() == EpochStatus.Role.RETIRED;
        return isRetired ? null : process;
    }

    @Override
    public boolean isPaused() {
        return validator.isPaused();
    }

    @Override
    public boolean isHonest() {
        return validator.isHonest();
    }

    @Override
    public @Nullable ClientTreatment findTreatment() {
        SimulatedProcess process = validator.findProcess();
        return process == null ? null : process.findTreatment();
    }

    @Override
    public @Nullable CoreStatus findStatus() {
        SimulatedProcess process = validator.findProcess();
        return process == null ? null : process.findStatus();
    }

    @Override
    public @Nullable ClientRecord findClient(Digest clientId) {
        SimulatedProcess process = validator.findProcess();
        return process == null || process.findStatus() == null
                ? null
                : process.getRegistry().findClient(clientId);
    }

    @Override
    public Committee getCommittee() {
        return Objects.requireNonNull(validator.findProcess())
                .getEpochStatus()
                .epoch()
                .committee();
    }

    @Override
    public CreditAllocator getCredit() {
        return Objects.requireNonNull(validator.findProcess()).getCredit();
    }

    @Override
    public void submitEnvelopes(List<Envelope> envelopes, BiConsumer<Envelope, ApiError> rejectionHandler) {
        SimulatedProcess process = validator.findProcess();
        if (process != null && !validator.isPaused()) {
            process.submitEnvelopes(envelopes, unusedLatencyMicros -> {}, rejectionHandler);
        }
    }

    @Override
    public @Nullable Runnable requestFreshnessProof(Digest nonce, Consumer<FreshnessProof> proofHandler) {
        SimulatedProcess process = validator.findProcess();
        return process == null ? null : process.requestFreshnessProof(nonce, proofHandler);
    }
}
