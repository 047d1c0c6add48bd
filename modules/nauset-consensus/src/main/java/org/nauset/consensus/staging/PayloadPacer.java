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
 */
public final class PayloadPacer {
    /** A creator's window while most others are idle. */
    private static final int MIN_WINDOW_BYTES = 64 << 10;

    private static final int MIN_WINDOW_ENVELOPE_COUNT = 128;

    /** An eighth of 1 Gbit/s, and what a busy creator's 8 Gbit/s can broadcast among 64 validators. */
    private static final double MIN_POOL_BYTES_PER_MILLISECOND = 16 << 10;

    /** A creator in a smaller cluster can broadcast more, so the pool carries at least one full payload in this time. */
    private static final double POOL_MILLIS_PER_FULL_PAYLOAD = 32;

    /** More than one worker checks on most hosts. */
    private static final double CHECKED_ENVELOPES_PER_MILLISECOND = 32;

    /** Under half of one core, if every validator has to check them later. */
    private static final double UNCHECKED_ENVELOPES_PER_MILLISECOND = 10;

    /** About 2 ms of work. */
    private static final int TASK_ENVELOPE_COUNT = 64;

    private final TaskRunner tasks;
    private final ClientRegistry registry;
    private final BooleanSupplier isChecking;
    private final PacingStage byteStage;
    private final PacingStage signatureStage;
    private long verifiedSignatureCount;

    /** @param isChecking false while this validator checks no signature before it is ordered */
    public static PayloadPacer createForVotes(
            CoreContext context, ClientRegistry registry, BooleanSupplier isChecking) {
        return new PayloadPacer(context, registry, isChecking, CHECKED_ENVELOPES_PER_MILLISECOND);
    }

    /** A round may wait for these payloads, so it checks none. */
    public static PayloadPacer createForUnstagedUnits(CoreContext context, ClientRegistry registry) {
        return new PayloadPacer(context, registry, () -> false, UNCHECKED_ENVELOPES_PER_MILLISECOND);
    }

    private PayloadPacer(
            CoreContext context,
            ClientRegistry registry,
            BooleanSupplier isChecking,
            double poolEnvelopesPerMillisecond) {
        tasks = context.ports().tasks();
        this.registry = registry;
        this.isChecking = isChecking;
        signatureStage = new PacingStage(
                context.ports().clock(),
                context.getValidatorCount(),
                PayloadCost::envelopeCount,
                MIN_WINDOW_ENVELOPE_COUNT,
                poolEnvelopesPerMillisecond,
                /* limitsExpensiveRate= */ true,
                (payload, completionHandler) -> checkEnvelopes(payload, payload.loadEnvelopes(), completionHandler),
                PacedPayload::voteHeld);
        byteStage = new PacingStage(
                context.ports().clock(),
                context.getValidatorCount(),
                PayloadCost::sizeBytes,
                MIN_WINDOW_BYTES,
                Math.max(
                        MIN_POOL_BYTES_PER_MILLISECOND,
                        context.cluster().getParameters().maxUnitBytes() / POOL_MILLIS_PER_FULL_PAYLOAD),
                /* limitsExpensiveRate= */ false,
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

    /** How long the payloads that wait now need, unless windows open. */
    public double computeBacklogMillis() {
        return Math.max(byteStage.computeBacklogMillis(), signatureStage.computeBacklogMillis());
    }

    public long getVerifiedSignatureCount() {
        return verifiedSignatureCount;
    }

    private void checkEnvelopes(PacedPayload payload, List<Envelope> unchecked, Runnable completionHandler) {
        if (unchecked.isEmpty() || !payload.needsVote() || !isChecking.getAsBoolean()) {
            if (unchecked.isEmpty()) {
                payload.recordVerdict(Verdict.VALID);
            }
            completionHandler.run();
            return;
        }
        List<Envelope> part = unchecked.subList(0, Math.min(TASK_ENVELOPE_COUNT, unchecked.size()));
        tasks.runTask(
                TaskRunner.Priority.FORWARDED_VERIFICATION,
                () -> part.stream()
                        .map(registry::verifyEnvelope)
                        .filter(verdict -> verdict != Verdict.VALID)
                        .findFirst()
                        .orElse(Verdict.VALID),
                verdict -> {
                    verifiedSignatureCount += part.size();
                    if (verdict == Verdict.VALID) {
                        checkEnvelopes(payload, unchecked.subList(part.size(), unchecked.size()), completionHandler);
                    } else {
                        payload.recordVerdict(verdict);
                        completionHandler.run();
                    }
                });
    }
}
