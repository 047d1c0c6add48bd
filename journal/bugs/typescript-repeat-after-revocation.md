# After a revocation, the TypeScript client could not learn that its payment was final

**Found by** an independent tester (a model) of the clients.

**Symptom.** Every repeat failed with `PERMISSION_DENIED`.

**Cause.** The refusal of `Submit` cancelled the receipt stream.

**Fix.** That refusal is ignored, and the stream decides. `RevokedError` has the revocation and the receipts of the final payloads.

**Test.** "learns the outcome of each payload after its revocation" in `cluster.test.ts`. It failed without the fix, and the reproduction
passes.

**Cost.** A validator that claims a revocation falsely costs the timeout.
