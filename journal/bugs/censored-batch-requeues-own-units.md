# One censoring proxy requeued all envelopes of its sender

**Found by:** the trace of 64 hosts in [where the time goes](../where-the-time-goes.md).

**How it showed:** Up to 21,000 envelopes a second were requeued.

**Cause:** The queue knew only whole lists. A timeout returned the list, every earlier one, and the own units that held parts of them.

**Fix:** `EnvelopeQueue.splitEnvelopes` divides a list, and each forwarded run is completed or requeued by itself.

**Test:** `ForwardingTest.droppedBatchRequeuesNoOtherEnvelope` and `SubmissionQueueTest.requeuesOnlyOnePartOfASplitList`.

**Cost:** One entry in the queue's table per open run.
