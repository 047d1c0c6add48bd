# `export` from a bucket first read every file's table

**Found by** a developer (a model).

**How it showed.** For 30 files, finding the end took 90 requests, and finding an early position 60.

**Cause.** The stored heights came from each file's index, and a bucket has no summaries that would locate a position.

**Fix.** Only a file with all of its heights gets an object under its plain name, so the listing gives those heights. A position is found by bisection. If that meets an unreadable table or finds nothing, every index is searched as before.

**Cost.** A position that is not stored, or a search by sequence number, still reads every index. An object that someone has replaced by an incomplete file fails when its block is read, and no longer in advance.

**Tests.** `ObjectFailureTest.findsTheEndOfABucketWithoutReadingEveryTable` was an expected failure, and `findsAPositionInABucketWithoutReadingEveryTable` failed without the fix.
