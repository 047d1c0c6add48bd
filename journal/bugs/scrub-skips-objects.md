# The scrub skipped objects

**Found by.** An independent test.

**Symptom.** Deleted and truncated objects stayed unnoticed while the scrub reported complete passes.

**Cause.** One random released object was read per minute. Listings were not compared with the released files, and the object of a local file was never read.

**Fix.** Listings are compared, and every object is read in order. A pass of the archive counts only when its objects have had one too ([object-verification](../object-verification.md)).

**Tests.** `ObjectFailureTest.listingFindsDeletedObjects`, `scrubPassFindsEveryDamagedObject` and `scrubCompletesNoPassWithoutTheStore`.

**Cost.** Downloads at `scrub_bytes_per_second`.
