# The TypeScript client's cursor trusted replaced keys (K29), and skipped a gap

**Found by** models that read the client against the rules of reconfiguration and of unordered instructions.

**Symptom.** Two servers with replaced genesis keys of a four-member cluster claimed sequence number 1,000,000 and a pruned receipt.
`getGatewayCursor` returned that number, although the third server knew epoch 1. One server that claimed the number after a final one above
a gap moved the cursor past the gap, where an ordered envelope never becomes final.

**Cause.** The client knew only the genesis committee, and replaced keys do not count among the current f. It also took a receipt of number s
as proof that all lower numbers are final.

**Fix.** The client asks each validator for epoch proofs, verifies them, and starts again with the newest committee. After a quorum it
waits up to 2 s for the others' proofs. A receipt now proves only an ordinal; the cursor is the (f + 1)-th highest of a quorum that has
reached the highest proven one.

**Rejected.** Refusing on an unverified epoch hint lets one liar block every cursor, and requiring f + 1 hints misses the case above.

**Limit.** If no honest validator of a past committee answers, nothing that a client with only the genesis file receives distinguishes a
quorum of that committee's keys from a cluster that never changed.

**Tests.** Three cases of `replaced-keys.test.ts` failed without the fix. `vectors.test.ts` checks proofs and a certificate from a real cluster.
On real processes, after two of four keys were replaced and with a third validator unreachable, the cursor was right.

**Cost.** Two more round trips, and 2 s while a validator is frozen.
