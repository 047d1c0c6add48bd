# A journal that was killed during its fence forgot its pending keys after pruning

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the [marker](pruned-fence-refuses-keys.md). It was never released.

**Symptom.** With `sequence_window` = 256, an instance with 100 accepted keys was killed during its next start. After pruning, `GET` answered 404 for all 100, and
`PUT` answered 422. The same was possible at the limit of gaps, and before protocol version 3.

**Cause.** A fence without a usable marker was signed at once, above the open rows. Its pruned entries could be another copy's payments of those keys, so the
rows were displaced, and a displaced row is deleted.

**Fix.**

1. A reservation is at most half of `sequence_window`, so the fence of an intact journal fits the window and is sealed by its marker.
2. A longer fence keeps a marker at the window's end, which can be ordered only after the rows. At the limit of gaps, the marker is abandoned only once no row is
   pending. Both only delay cancellations, as the network may.
3. Where pruned entries may still hide a payment, each pending key becomes an outcome without a receipt. It gets 410 with that cause, or its receipt if its own
   instruction wins against the cancellation. Such a key formerly got 404, or a 410 that named only its own number. It gets 503 until the fence is final: an
   independent tester (a model) noted that an archive could otherwise show it as unpaid too early.

On real processes, a kill during the marker then left 97 keys final and 3 with a pruned receipt, and a kill after it 68 and 32. New keys were accepted.

**Failed attempt.** To end the 422 for new keys at the limit of gaps, a prototype moved the refused marker to the fence's first number, which needs no gap, and
skipped that number if it was pruned. But a lost instance has its next key's tag there, and the tag of a run names a number above a short fence. The prototype
accepted that key again, while a validator could still hold its instruction. It also still refused keys once two numbers were pruned. A safe variant needs a long
fence after each such skip, a stored rule for instructions whose tags are pruned, and a further marker every 64 numbers. That was not built.

**Rejected.** Answering 422 to every `GET` of an unknown key needs no state, but would change the 404 of keys that were never accepted. Sealing a long fence at its marker
is unsafe, because another copy's fence may end 65 numbers above that marker.

**What stays open.** The 422 for new keys at the limit of gaps, and with a fence beyond the window. That now needs a stale journal, one of release 0.2.0, or repeated
interrupted starts with a small window.

**A lead without a find.** A fence that starts during a stalled replay neither hid a payment nor refused an intact journal's keys:
`fenceThatStartedDuringAStalledReplayHidesNoPaymentAfterPruning`.

**Test.** In `SqliteGatewayTest`, `...KeepsItsPendingKeysAfterPruning` (two), `fenceAfterABacklogFitsTheSequenceWindow` and `keyThatWasPendingBelowAPrunedFence...` failed
without the fix. `prunedKeyTagUnderTheFirstNumberOfAFenceAtTheGapLimitRefusesUnknownKeys` failed with the prototype.

**Cost.** A fence beyond the window takes one more receipt latency. With a window below the default, an instance signs fewer numbers ahead.
