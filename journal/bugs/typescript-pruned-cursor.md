# A pruned receipt let the TypeScript client return a too low cursor

**Found by** a tester (a model) of the clients, by reading. It was not shown on real processes.

**Symptom.** With one liar, one lagging validator and one that had pruned the gateway's last receipt, `getGatewayCursor` returned
the lagging validator's cursor. A payload equal to an earlier one then gets that entry's receipt, and is never paid.

**Cause.** An ordinal whose receipt was pruned counted as 0 towards the quorum, on the assumption that no validator lags by more
than another's retention.

**Fix.** Such an ordinal counts once f + 1 validators have reached it. A liar's invented ordinal never does, and is left out of the quorum.

**Test.** `cursor.test.ts`. Without the fix, its first test gives the ordinal 5 instead of 10.

**Replaced test.** "ignores a false cursor from one validator" had two faults among four validators: one was unreachable, and one
reported a pruned ordinal. Those answers equal the ones of this bug, so no cursor is right for both. Its liar now joins the quorum
first and lies then, and the second test of `cursor.test.ts` has the false pruned ordinal.

**Cost.** One more request to each validator if the last receipt is pruned. With more than f faults, the search can time out where it succeeded.
