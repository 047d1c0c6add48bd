# K3: after a journal loss, a new key got another key's receipt

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by.** It was a documented limit; an independent tester (a model) reproduced it on real processes.

**How it showed.** Two standing orders had equal payloads. After a restore, the second got the first's receipt and was never paid.

**Cause.** Any new key claimed an orphan with its payload digest.

**Fix.** A payload has at most one reference: its first UUID, or else its first longest word. Any other key orders its
[tag](k2-cancelled-key-pays.md) before its instruction. So an orphan after a tag belongs to that key, and one without to its reference.
Another key with the payload of an untagged orphan gets 422, because the orphan may be older than the tags.

**Rejected and failed.** Refusing equal payloads always breaks callers that have them, and still answers wrongly after a loss. "The payload
contains the key" is true of several keys. A tag for every key halves every gateway's rate, but [proved necessary](lost-key-other-payload.md).

**Test.** `StaleJournalContract.equalPayloadsKeepTheirKeysAfterALoss` and `equalPayloadWithoutATagIsRefusedUnlessItNamesTheKey` failed
without the fix. The reproduction passes.

**Cost.** A key that is not its payload's reference takes two entries and two receipt latencies: a median of 559 ms against 294 ms on four
validators and a busy machine. Its retry gets 422 in place of the receipt if the lost payment has no tag. For such a payment, a new key that
is the equal payload's reference still gets the old receipt.
