# A journal that was killed during its fence refused new keys after pruning (partly open)

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** the fixer (a model) of [the skip](pruned-skip-pays-twice.md).

**Symptom.** An instance stopped between its fence's commit and its receipts, and stayed down until they were pruned. New keys then got 422 for the key retention.

**Cause.** Validators retain only which numbers are final, and any number of the fence could have been another copy's payment.

**Fix.** The fence's tag is ordered first, like the [marker](two-journals-without-tags.md). If the instance stops before that receipt, the numbers
below are still open, and another instance would have used them. If it stops later, the journal has every entry before the tag. No other
instance acts on a later receipt, and an instruction is signed only after the receipt of its key's tag. So unless a foreign entry came first, the fence
hides no outcome.

**Rejected.** Cancelling the even numbers first would exceed a gateway's limit of gaps. A marker on the first number needs no gap, but does not
move another copy's shorter fence beyond this one.

**What stays open.** Without tags, a lost instance's instruction needs no earlier entry. A validator can hold it, and order it just before the
fence's cancellation of its number, whenever that is sent. If the instance stops then, its journal and all that validators retain are the same as after a
harmless cancellation, so no rule accepts the one without paying the other again. The same refusal remains, with tags, if the instance stops after
it has signed the whole fence because a validator refused its marker at the limit of gaps, or the fence exceeds the sequence window. The
[pending keys are kept](pruned-fence-forgets-keys.md). A first version abandoned any marker after 2 s. An independent tester (a model) showed on real processes that each partition, and the
wait for PRUNED itself, took longer. The tests' long timeout had hidden that, and is now zero.

**Test.** `SqliteGatewayTest.journalThatWasKilledDuringItsFenceAcceptsNewKeysAfterPruning` ordered a number that the instance no longer signs at that
point, so it now stops a real fence. See also `...DuringItsMarker...` and `prunedPaymentThatFollowedTheMarkerRefusesUnknownKeys`.
`...DuringAFenceWithoutTags...`, `...AtTheGapLimitAcceptsNewKeys...` and `...DuringALongFenceAcceptsNewKeys...` are expected to fail.

**Cost.** One more receipt latency at each start and takeover, and one column.
