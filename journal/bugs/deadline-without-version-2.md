# K22: a deadline stayed pending without protocol version 2

**Found by.** It was a documented limit; an independent tester (a model) reproduced it on real processes.

**How it showed.** A young cluster without an activation answered 202, and never decided the key.

**Cause.** A height below 200 was taken for a pending activation.

**Fix.** A deadline needs the verified version. Instead, a session on a young cluster waits up to 10 s for the activation before it becomes
active. Such a row in an existing journal is cancelled.

**Test.** `DurableGatewayContract.deadlineIsNeverAcceptedInProtocolVersion1` failed without the fix. The reproduction passes.

**Cost.** A start on a young cluster without an activation takes 10 s longer.
