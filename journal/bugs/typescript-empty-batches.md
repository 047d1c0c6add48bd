# One lying validator made the TypeScript `getGatewayCursor` time out

**Found by** an independent tester (a model) of the clients and connectors, with a proxy in front of a real validator.

**Symptom.** One of four validators answered `WatchReceipts` with 5,000 batches that had a real checkpoint and no proofs. The call failed after
30 s, and Node's event loop was blocked meanwhile.

**Cause.** Each batch cost a synchronous pairing check, advanced nothing and was no error. `verifyEntries` had the same loop with empty blocks.

**Fix.** A batch needs 1 to 1,024 proofs before its signature is checked, as in Java. A block must have a greater height than the previous
one, and an empty block must be at the reader's position.

**Tests.** "rejects a batch with no proof or too many before its signature check" and "rejects a repeated empty block" in `vectors.test.ts`.
Both failed without the fix.

**Cost.** None.
