package org.nauset.validator.submission;

/**
 * Counts of envelopes since the start, and the current state of the queue. A cost is in bytes, with a minimum per
 * signature and per instruction.
 *
 * @param omittedCount completed by another validator's copy, without entering an own unit
 * @param skippedCount completed with an outcome other than FINAL or UNKNOWN
 * @param queuedCount accepted and not yet in a unit
 * @param outstandingCount accepted and not yet completed
 * @param unitBudgetCost max_unit_bytes times the permitted fraction of max_unit_envelopes
 */
public record SubmissionStatistics(
        long acceptedCount,
        long duplicateCount,
        long omittedCount,
        long overloadedCount,
        long requeuedCount,
        long completedCount,
        long skippedCount,
        int queuedCount,
        int outstandingCount,
        long outstandingCost,
        long unitBudgetCost) {}
