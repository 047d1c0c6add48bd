# A restart claimed an unreadable bucket for 10 s

**Found by.** An independent test of the fix for [maintenance-counts-lost-bucket](maintenance-counts-lost-bucket.md).

**Symptom.** A store that lists its objects but fails every read was claimed from the first listing until the second probe.

**Cause.** The first probe precedes the first listing, so it had no object to read.

**Fix.** A claim needs a probe that has read an object, and that probe follows the first listing at once.

**Tests.** `ObjectFailureTest.claimsNoBlockOfAnUnreadableStoreAfterARestart`.

**Cost.** None.
