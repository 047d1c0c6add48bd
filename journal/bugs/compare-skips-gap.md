# audit compare skipped a gap in a directory

**Found by.** An independent review, as a lead.

**Symptom.** The command exited with 0 although a directory lacked blocks between others.

**Cause.** It read the stored heights, and never compared them with the expected ones.

**Fix.** A gap fails that source. The failure comes after its last block, which may still prove a conflict.

**Tests.** `OfflineArchiveTest.comparisonFailsOnAGapInADirectory`.

**Cost.** None.
