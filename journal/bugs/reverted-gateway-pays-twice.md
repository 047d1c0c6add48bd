# After a return to release 0.2.0, a restore paid its keys again

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the operator's tools, on real processes. It was never released.

**Symptom.** A gateway was upgraded, reverted with its earlier backup, and upgraded again. After a restore, a retry with other bytes, or of an expired key, was paid.

**Cause.** No entry above the first key tag counted as [unattributed](untagged-cancellation-in-version-3.md).

**Fix.** A foreign instruction or expiry that no tag names makes the journal forget its first tags.

**Test.** `SqliteGatewayTest.lostUntaggedPaymentAboveAKeysTagRefusesUnknownKeys`.

**Limit.** If the reverted instance has only cancelled keys, those entries look like a fence. The changelog therefore asks for a new gateway key.

**Cost.** None measured.
