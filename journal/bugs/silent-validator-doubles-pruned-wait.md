# A silent validator delays a gateway's PRUNED by two timeouts (open)

**Replaced** by [one rule for all queries](../quorum-query.md), which also fixes what this entry leaves open.

**Found by** the author of [an earlier fix](pruned-lookups-block-start.md), with the script of an independent tester (a model).

**Symptom.** Beside a frozen validator, a durable gateway's start after pruning took 52 s. The script allows 45 s.

**Cause.** A failure counts only from 10 s after a quorum has answered `PRUNED`. `RetentionSearch` opened its stream to the frozen validator just before
the quorum was complete, so the timeout of 10 s came too early, and a second one followed. Such a start needs two searches.

**Failed attempt.** The quorum restarted the timeouts of the open streams, and the script then took 38 s. But without the second stream, one lost request to the only validator
that retains the receipt gave a false `PRUNED`. That is worse than the delay, so the change was reverted. `streamsItsStartFromTheOnlyArchiveAfterALostRequest` fails with it.

**Test.** `GatewayHistoryTest.waitsOneTimeoutForAFrozenValidatorAfterAQuorumHasAnsweredPruned`, expected to fail.

**A related lead.** A repeat of a number that is already final took 3.9 s beside a frozen primary, and 4.1 s beside one that denies receipts, with round trips of 600 ms to all other validators
(2.0 and 2.3 s without that delay). The first figure is the hedge of 2 s and three round trips for a new connection. The hedge closes the first connection, so a shorter one would
abandon an honest primary at that distance during its handshake. The promise of 3 s concerns finality, which such an instruction already has.
