# K2: a journal that was rolled back in place paid a key twice

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by.** It was a documented limit; an independent tester (a model) reproduced it on real processes.

**How it showed.** A cut-off validator held two instructions, the journal returned to a snapshot, and the retry got a new number. The
validator then reconnected.

**Cause.** Only a journal whose inode, timeline or table OID had changed was fenced. No such identifier reveals every rollback.

**Fix.** Every session fences. Each row is committed with a reservation, 64 numbers or twice the backlog, and an instance signs only below
the reservation of a final row, or 64 above its lowest open number. So a lost instance stayed within the copy's reservation, or the order
has an entry that the copy lacks, and only then are 32,768 numbers cancelled. The fence's last number carries a random tag. Its receipt
proves that the session has seen all earlier entries, even if the discovery was stale, and that no other session starts there. A journal of
format 1 has no reservation, so its first session cancels 32,768.

**Rejected and failed.** Cancelling 32,768 numbers at every start is simpler, but adds seconds to each takeover and floods the readers. The
first version of the short fence caused [another double payment](second-restore-pays-twice.md).

**Test.** `StaleJournalContract.rollbackInPlaceFencesEveryWithheldInstruction` failed with a fence of one number, and
`sessionTagRevealsALostSessionThatTheValidatorsConceal` without tags. `journalOfFormat1OpensWhole` opens dumps that `cbb17fb` wrote. The
reproduction passes.

**Cost.** Journal format 2. Each start and takeover orders at least 65 cancellations and completes the pending rows before it accepts a key,
so it needs an ordering cluster. A burst of over 64 keys after a quiet time waits one more receipt latency. Before protocol version 3 the
fence has no tag: it relies on a current discovery, and two instances with different journals must not start together. A lost journal of
format 1 that is replaced by an empty one gets the short fence if its key has no entry at all.
