# Retention relied on an archive check of any age

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** An archive file was damaged after one removal. 20 s later retention deleted the next segment without reading
the archive, and a final payment was at no validator.

**Cause:** The check ran 256 blocks ahead of retention, and its result never expired. It compared only checksums.

**Fix:** `ReleaseCheck` runs only while retention waits for it, hashes each block against its checkpoint, and expires after 5 s. A
running check may pause for 30 s, because a fixed age would never let a slow volume finish a segment. Damage between the check and
the deletion, a few seconds, remains possible for any design.

**Test:** `ArchiveTest.checksACopyAgainIfRetentionHasPausedSinceItsCheck`, which failed without the fix. The reproduction passes.
`ArchiveCheckRateTest.spreadsChecksOverTicks` relied on reading ahead with 1 MiB of excess; it now has a segment of 62 MiB to
check, and the same limits, which `keepsTheRateAcrossASegmentBoundary` applies to two segments of 32 MiB. A reviewing tester (a model) then noted that a hung read renewed the result, and that a forged
signature passed. The check now starts over after such a read, and compares each checkpoint with the original;
`repeatsACheckThatAHungReadHasInterrupted` and `removesNoBlockWhoseCopyHasAnotherCheckpoint` failed before that.

**Cost:** A removal starts when its check ends, by the rate about 4 s later for a full segment, so the directory exceeds
`retention_bytes` by that much load. Every archived block is hashed once more. Neither was measured.
