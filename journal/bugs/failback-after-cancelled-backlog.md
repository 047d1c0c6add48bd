# Before protocol version 3, a failback missed a fence that covered only requested cancellations

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) that reviewed [the previous fix](failback-takes-another-keys-receipt.md), on real processes.

**Symptom.** Callers cancelled the oldest keys of a cut-off journal, and a stale copy replaced it. After a failback, an unsigned key with an equal
payload was `final`, and the key that the copy had paid was paid again.

**Cause.** Each cancellation of the copy's fence matched a row's request, so no entry was foreign.

**Fix.** An untagged cancellation above the journal's signable range is foreign. The other fence's [marker](two-journals-without-tags.md) is
there, and precedes the receipts that would extend the range.

**Test.** `StaleJournalContract.failbackNoticesAFenceThatCoversOnlyRequestedCancellations`.

**Cost.** A restored journal refuses unknown keys if its lost successor signed such a cancellation.
