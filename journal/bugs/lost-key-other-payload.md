# After a journal loss, a key with another payload was paid again

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** two independent testers (models), one of the clients and one of the record of requests, on real processes.

**Symptom.** A key was paid, the journal was restored, and the caller repeated the key with a trailing line feed. It was paid again instead of
getting 409, and the original bytes then got 409. A lost key that had expired was bound to the bytes of its first retry.

**Cause.** A key that was its payload's [reference](k3-equal-payload.md) had no tag, so only the payload's digest found its entry.

**Fix.** From protocol version 3, every key has a tag. A lost payment below the first tag makes the gateway refuse unknown keys, as a lost cancellation
[does](k2-cancelled-key-pays.md). On a cluster that started with version 3, such a payment is another program's, and refuses nothing. A tag
names the next entry only if it precedes it in the order. A recovered cancellation or expiry answers every payload.

**Rejected.** Refusing unknown keys after every lost payment needs no tags, but callers never repeat a key that got 200, so each restore would
stop payments for 7 days. Letting a gateway key read its payloads costs no entry, but gives a stolen key all past payments. Sending the tag and
the instruction together saves the latency, but a validator could withhold the tag alone.

**Test.** `StaleJournalContract.lostReferenceKeyRefusesAnotherPayload` was expected to fail before. See also `lostUntaggedPaymentRefusesUnknownKeys`
and `lostExpiredKeyIsNotBoundToThePayloadOfItsFirstRetry`. `restoreWithoutALostEntryAcceptsNewKeysInProtocolVersion2` replaces a test that
expected new keys after a lost payment. Tests that fill the pending span now use half as many keys, for the same sequence numbers.

**Cost.** Each key takes two entries, two signatures and two receipt latencies. Before protocol version 3, a restore that loses a payment refuses
new keys until the operator lifts that, or for the key retention.
