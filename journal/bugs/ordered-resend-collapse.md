# An ordered gateway filled its uplink with resends

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** After a 5 s pause, a gateway that used 46% of its uplink reached 40 s of latency, and did not recover.

**Cause.** Its backlog took longer than the timeout to upload, so each probe moved all of it to another link, while the earlier
copies were still being uploaded.

**Fix.** Each move cuts all windows to half of what was in flight, and a request has at most 128 KiB, so that progress shows
sooner.

**Test.** `SilentLinkTest.resendsLessOfAnOrderedBacklogWithEachMove`, which counted 7,000 copies of 1,000 envelopes without the
fix.

**Cost.** After a failover, a busy ordered gateway needs a few latencies to widen its window again.
