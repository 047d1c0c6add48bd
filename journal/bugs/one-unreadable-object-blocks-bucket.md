# One unreadable object blocked the bucket, and was never rebuilt

**Found by.** Two independent tests, and a review of the library's documentation for objects in a cold storage class.

**Symptom.** After one bit flipped on the store's disk, intact objects were `UNAVAILABLE`, and the damaged one was not replaced in 21 minutes although three peers had its blocks.

**Cause.** Every failed read opened the breaker for all keys, and the archiver repeated that read every second. Only a missing key or wrong bytes counted as damage.

**Fix.** A failed read is an outage only if other requests fail too. Otherwise its object is damaged, and may be replaced ([object-verification](../object-verification.md)).

**Tests.** `ObjectFailureTest.unreadableObjectIsRebuiltAndBlocksNoOther`, `unreadableObjectOfALocalFileIsReplaced` and `savesThePartOfALostObjectThatPeersHave`.

**Cost.** A failed read takes one more request.
