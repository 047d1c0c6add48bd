# A failed upload to a write-once bucket was never completed

**Found by.** An independent test.

**Symptom.** After a 503 for a block file, every retry failed on its index, and the log showed only the 503.

**Cause.** An upload wrote both objects again even if they were intact, and only the first failure was logged.

**Fix.** An object that reads back intact is not written again. Each change of the problem is logged, at most every 10 s.

**Tests.** `ObjectFailureTest.completesAFailedUploadInAWriteOnceBucket`.

**Cost.** One more request per upload.
