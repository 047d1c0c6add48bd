# A silent validator delayed a gateway's PRUNED by two timeouts

**Found by** the author of [an earlier fix](bug-pruned-lookups-block-start.md), with the script of an independent tester (a model). It was never released.

**Symptom.** Beside a frozen validator, a durable gateway's start after pruning took 52 s. The script allows 45 s.

**Cause.** A failure counts only from 10 s after a quorum has answered `PRUNED`. `RetentionSearch` opened its stream to the frozen validator just before
the quorum was complete, so the timeout of 10 s came too early, and a second one followed. Such a start needs two searches.

**Fix.** The quorum restarts the timeouts of the open streams. Readers and `HedgedCaller` already waited like that.

**Test.** `GatewayHistoryTest.waitsOneTimeoutForAFrozenValidatorAfterAQuorumHasAnsweredPruned`. In one run on a busy machine, the script took 38 s, and its control 17 s.

**Cost.** The only validator that retains a receipt can be silent for the documented 10 s after the quorum, and no longer for about 20 s.

**Not changed.** If only a part of the pending receipts is pruned, each pruned probe of the bisection waits for the silent validator again.

A repeat of a number that is already final took 3.9 s beside a frozen primary, and 4.1 s beside one that denies receipts, with round trips of 600 ms to all other validators
(2.0 and 2.3 s without that delay). The first figure is the hedge of 2 s and three round trips for a new connection. The hedge closes the first connection, so a shorter one would
abandon an honest primary at that distance during its handshake. The promise of 3 s concerns finality, which such an instruction already has.
