# An empty listing made history look deleted

**Found by.** A model that read the code.

**Symptom.** A validator that had lost both volumes, and whose peers lacked the old blocks, answered `PRUNED` for up to ten minutes if its bucket
listed nothing at first, or got the objects after that listing.

**Cause.** Any successful listing counted as proof of what the bucket lacks, however old or empty it was.

| Option | Judgement |
|---|---|
| Never `PRUNED` from `archive_first_height` on | A cluster that adds buckets after it has pruned would never get a quorum of `PRUNED`, which gateways wait for |
| List more often | Only shortens the wrong answer |
| **A height is absent only if a listing that began after the peers had failed shows block files, but not its file** | A new bucket qualifies with its first upload, after at most 200 blocks |

**Fix.** Until then, the bucket is listed every 10 s, and clients get `UNAVAILABLE` with that cause. An empty bucket also sets `nauset_object_store_failing`.

**Limit.** A bucket that lists new uploads but not the older objects looks like one that has lost them. Objects that return later are found within ten minutes.

**Tests.** `ObjectStorageTest.emptyListingPrunesNothingAfterTheLossOfBothVolumes` and `listsAgainBeforeItAbandonsHeights` failed without the fix.
`newBucketConfirmsALossOnceItListsAnUpload` excludes the first option.

**Replaced** by [hidden-objects-false-pruned](hidden-objects-false-pruned.md), which takes the first option.
