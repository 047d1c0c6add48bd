# A key that was cancelled during the activation paid after a journal loss

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the clients, on real processes. It was never released.

**Symptom.** A `DELETE` was in flight while protocol version 3 was activated, and won. After a restore, the repeated `PUT` paid. So did a key that
an instance of release 0.2.0 had cancelled in version 3, after the loss of the whole journal.

**Cause.** A foreign cancellation was [unattributed](k2-cancelled-key-pays.md) only if its block had an earlier version. The signer matters.

**Fix.** The journal records the sequence number of its first key tag. If the cluster or an instance has run without tags, every foreign entry below it is
unattributed. A fence's first number carries a constant tag, so that the first fence with tags refuses nothing. That tag excuses only
cancellations, because a lost instance's withheld payment can still take a number above it.

**Rejected and failed.** With the session's own tag on the first number, a foreign fence got only the short fence, and a test failed. The
version at height 200 did not identify a new cluster, because an idle one of 0.2.0 was upgraded below it. A tag on each number of a fence needs tags for the client library's resumed cancellations.

A second tester (a model) showed that a new cluster's block version did not suffice either, if the activation followed the gateway's start.
The journal now records a fence without tags. It also records its first fence tag, which a kill during the replay had made it forget
(`interruptedReplayOfAFenceWithTagsRefusesNoKey`).

**Test.** `StaleJournalContract.lostCancellationThatWasInFlightDuringTheActivationRefusesUnknownKeys` and
`emptyJournalOnAnUpgradedClusterAcceptsNewKeysOnlyAfterAnInstanceWithTags`.

**Cost.** Three columns. On an upgraded cluster, an empty journal refuses new keys if another program has recently used the gateway key.

**Limit.** On a cluster that started with version 3, the entries of an instance of 0.2.0 whose whole journal is lost count as another program's.
