# A validator could not start while another program filled its disk

**Found by.** An independent test on a full tmpfs. An earlier check had seen it, and blamed its emulated disk.

**Symptom.** Every start exited with "No space left on device", so the validator served no reads and applied no retention.

**Cause.** The start deleted its reserve file before it scanned the log, and the other program took that space first.

**Fix.** The reserve is 16 files of 64 KiB. On a full disk, one is renamed to the new segment and overwritten in place, so no block is allocated. That should also work where the other program has used the blocks that are reserved for root; this was not tested.
The rest of the file lies above the sync point, like a torn write, and takes the state records of retention. Only if a write still fails, as the old segment's seal can, is a further file deleted, immediately before the retry.

Opening the store without a new segment was rejected, because retention must log a record before it deletes anything.

**Tests.** `StoreCrashTest.startsRepeatedlyWhileAnotherProgramTakesAllFreeSpace`.

**Cost.** The reserve lasts for at most 16 starts on a disk that stays full, in place of about a hundred without a competitor.
