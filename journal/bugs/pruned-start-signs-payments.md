# A Java gateway that resumed at a pruned ordinal signed payments before it closed

**Found by** reading, after [a similar fault](pruned-record-hides-other-outcomes.md) in TypeScript.

**How it showed.** The gateway needs over a second to learn from a quorum that its next receipt is pruned. Payments of that time became final, and their futures failed with `PRUNED`.

**Fix.** If the first validator reports further receipts, the gateway signs only after one has arrived, or after any validator has reported none. A liar could abuse that, so the wait ends after 500 ms, or 1.5 s after the
last new validator's `PRUNED`. Once more than f have answered `PRUNED`, it has no timeout.

**That did not work on real validators,** as an independent test showed in 7 of 7 tries: they take 0.5 s to answer `PRUNED`, and the test's validators took 0.3 s. Both timeouts are now 1.5 s, every `PRUNED` restarts them, the test's validators take 0.8 s, and the gateway opens
further links meanwhile, whose status can end the wait.

**Cost.** A gateway that resumes with unread receipts signs one round trip later, and opens a standby sooner. If its first validator withholds them, it signs 1.5 s later.

**Left.** A validator that denies the receipts, lags, or takes longer than those timeouts still lets the gateway sign. Such a payment is resumed under its number, like any whose future has failed.

**Test.** `GatewayHistoryTest.signsNothingBeforeItClosesAtAPrunedOrdinal` and `liarsDelayTheFirstSignatureOnlyBriefly`.
