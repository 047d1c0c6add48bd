# A data directory keeps an offline gap after a flipped byte

**Open.** Seed 9026027 was the only failure among the 30,000 from 9000001 at `a7a45a69`: `repaired_history`, with heights 44 and 45 at one of seven validators.

**What is known.** Bytes were flipped in that validator's directory just after it had certified height 45, its disk became full, and it restarted. It then reported heights 1 to 45
as stored, and never requested 44 or 45. Two minutes later `LogReader` still listed 1 to 43 and 46 onwards. Its archive had both blocks, so it served them, and no other invariant failed.

**Not known.** Why the running store and the offline reader disagree. A flip in the middle of segment 42 is the suspect.

**Test.** `SeededRunTest.repairsDataDirectoryAfterFlippedBytesAndRestart` is marked as expected to fail. A change of the seed's random sequence can make it pass without a fix, so script the cause first.
