# `receipt verify --payload` accepted a cancellation as a payment's receipt

**Found by** an independent tester (a model) of the clients and connectors, on real processes.

**Symptom.** A gateway cancelled a number with a tag that equalled a 32-byte payment. Its receipt verified for that payment, with exit code 0.

**Cause.** The command compared only the payload's digest. That sufficed until [tags](k2-cancelled-key-pays.md) let a gateway choose a
cancellation's payload, so that fix caused this bug.

**Fix.** With `--payload`, a cancellation is invalid. The other comparisons of a receipt's digest (`PendingInstruction`, `PendingKey` and the
TypeScript `EnvelopeOutcome`) already check the kind.

**Test.** `ReceiptCommandTest`, which failed without the fix.

**Cost.** None.
