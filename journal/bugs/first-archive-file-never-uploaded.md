# A file that lacked heights was never uploaded

**Found by.** An independent test.

**Symptom.** With `archive_first_height = 301`, the loss of the archive directory lost 1,120 payments, although the lag had been 0.

**Cause.** Only files with all 100 heights were uploaded or counted as lag. The files at both ends of a permanent gap had the same fate.

**Fix.** A file is uploaded once its missing heights are not required or unobtainable, under a name that lists its heights ([object-verification](../object-verification.md)). Until then it counts as lag.

**Tests.** `ObjectFailureTest.bucketRestoresTheFilesAtTheEndsOfGaps`.

**Cost.** A partial object stays in the bucket after its file has been completed.
