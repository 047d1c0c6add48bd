# Before protocol version 3, a failback gave a key another key's receipt

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) that reviewed the gateway's fixes, on real processes.

**Symptom.** A cut-off journal had more pending rows than the next fence covered, and its replacement used their numbers. After a failback,
paid keys were `expired`, and unpaid ones with an equal payload were `final`.

**Cause.** A displaced row matched any expiry after its deadline, and any instruction with its payload, although it had never been signed.

**Fix.** The journal records up to which number it could sign when it was displaced. The rows above match no entry.

**Test.** `StaleJournalContract.unsignedRowOfAnAbandonedJournalTakesNoOtherKeysReceipt`.

**Cost.** One column.
