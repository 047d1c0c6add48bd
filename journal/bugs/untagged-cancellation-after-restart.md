# A cancellation lacked its tag in protocol version 3

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by.** An independent tester (a model) who reviewed the gateway's fixes, on real processes.

**How it showed.** An instance without an epoch file restarted during an outage and got a `DELETE`. After a restore, the cancelled key paid.

**Cause.** The request fixed whether the cancellation had a tag, while the instance knew only the genesis.

**Fix.** The row records the request alone. The tag is decided, and committed, after the discovery and before the signature.

**Test.** `StaleJournalContract.cancellationIsTaggedAlthoughTheInstanceHadNotLearnedTheProtocolVersion` failed before the fix. The
reproduction passes.

**Cost.** One more row update per cancellation.
