# The TypeScript client paid part of an envelope and could not tell

**Found by** an independent tester (a model) of the clients.

**Symptom.** `submitPayloads` timed out at every validator on a key with a final number above a gap.

**Cause.** That number's receipt is below the cursor's ordinal, so the stream never had it.

**Fix.** Open numbers are also looked up once a second. A receipt below the cursor's ordinal is a conflict, also with an equal payload.
`ConflictError` waits for all numbers, and has the receipts of the final payloads. A cursor's ordinal is at least that of its proven
receipt.

**Rejected.** Refusing a key with a gap: the client cannot cancel, so the key would be unusable.

**Test.** "reports each payload of an envelope that overlaps an earlier process's entry" in `cluster.test.ts`. It failed without the fix,
and the reproduction passes.

**Cost.** One query per second while an envelope waits for longer than that.
