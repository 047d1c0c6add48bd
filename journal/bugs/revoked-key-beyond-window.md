# A revoked gateway with a stale journal exited with BEYOND_WINDOW

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the clients' records, on real processes. It was never released.

**Symptom.** With `sequence_window` = 16,384 and a first receipt that took over 1 s, `nauset gateway serve` exited with 1. The next start worked.

**Cause.** A revoked key cancels only the first number of each extension of its fence, to leave a validator that withholds receipts. After the long
extension, the next one was 32,768 above all earlier numbers, which `Gateway` refuses.

**Fix.** That refusal is no failure for a revoked key, which orders nothing anyway.

**Test.** `SqliteGatewayTest.fenceOfARevokedKeyMayGrowBeyondTheSequenceWindow`.

**Cost.** None.
