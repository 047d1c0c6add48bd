package org.nauset.consensus.staging;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.envelope.Envelope;

/**
 * Decides when this validator votes for a payload, and so how much each creator can have ordered. It paces bytes, and then signatures.
 * Signatures beyond the creator's window are checked before the vote, by one task at a time, so a flood of them uses only spare CPU time.
 * Every payload passes in the end, whatever its signatures.
 */
public final class PayloadPacer {
    /** The windows of all creators together, while most are idle. */
    private static final int MIN_TOTAL_WINDOW_BYTES = 4 << 20;

    private static final int MIN_TOTAL_WINDOW_ENVELOPE_COUNT = 8192;

    /** The pool carries what one uplink of this rate can broadcast: 16 MB/s among 64 validators. */
    private static final double POOL_UPLINK_BYTES_PER_MILLISECOND = 1e6;

    /** About half of one core. It also paces envelopes whose gateways are not enrolled yet, which cost no check now. */
    private static final double MIN_POOL_ENVELOPES_PER_MILLISECOND = 12;

    /** The same uplink's envelopes, if each has this size. */
    private static final int POOL_ENVELOPE_BYTES = 2048;

    /** About 2 ms of work. */
    private static final int TASK_ENVELOPE_COUNT = 64;

    private final TaskRunner tasks;
    private final ClientRegistry registry;
    private final BooleanSupplier isChecking;
    private final PacingStage byteStage;
    private final PacingStage signatureStage;
    private long verifiedSignatureCount;

    /** @param isChecking false while this validator checks no signature before it is ordered */
    public PayloadPacer(CoreContext context, ClientRegistry registry, BooleanSupplier isChecking) {
        tasks = context.ports().tasks();
        this.registry = registry;
        this.isChecking = isChecking;
        int validatorCount = context.getValidatorCount();
        double poolBytesPerMillisecond = POOL_UPLINK_BYTES_PER_MILLISECOND / Math.max(1, validatorCount - 1);
        signatureStage = new PacingStage(
                context,
                PayloadCost::envelopeCount,
                MIN_TOTAL_WINDOW_ENVELOPE_COUNT / validatorCount,
                Math.max(MIN_POOL_ENVELOPES_PER_MILLISECOND, poolBytesPerMillisecond / POOL_ENVELOPE_BYTES),
                (payload, completionHandler) -> checkEnvelopes(payload, payload.loadEnvelopes(), completionHandler),
                PacedPayload::voteHeld);
        byteStage = new PacingStage(
                context,
                PayloadCost::sizeBytes,
                MIN_TOTAL_WINDOW_BYTES / validatorCount,
                poolBytesPerMillisecond,
                (_, completionHandler) -> completionHandler.run(),
                signatureStage::addPayload);
    }

    public void addPayload(PacedPayload payload) {
        byteStage.addPayload(payload);
    }

    /** Call after each certified height. */
    public void releaseCharges() {
        byteStage.releaseCharges();
        signatureStage.releaseCharges();
    }

    /** Returns when to call it again, absent other input. */
    public long passDuePayloads() {
        return Math.min(byteStage.passDuePayloads(), signatureStage.passDuePayloads());
    }

    public long getVerifiedSignatureCount() {
        return verifiedSignatureCount;
    }

    private void checkEnvelopes(PacedPayload payload, List<Envelope> unchecked, Runnable completionHandler) {
        if (unchecked.isEmpty()) {
            payload.markChecked();
        }
        if (unchecked.isEmpty() || !payload.needsVote() || !isChecking.getAsBoolean()) {
            completionHandler.run();
            return;
        }
        List<Envelope> part = unchecked.subList(0, Math.min(TASK_ENVELOPE_COUNT, unchecked.size()));
        tasks.runTask(
                TaskRunner.Priority.FORWARDED_VERIFICATION,
                () -> part.stream().map(registry::verifyEnvelope).allMatch(Verdict.VALID::equals),
                isValid -> {
                    verifiedSignatureCount += part.size();
                    if (isValid) {
                        checkEnvelopes(payload, unchecked.subList(part.size(), unchecked.size()), completionHandler);
                    } else {
                        completionHandler.run();
                    }
                });
    }
}
