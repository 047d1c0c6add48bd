# The warning of a lost disk named the genesis quorum

**Found by:** an independent test.

**How it showed:** In a committee that had grown to five, it asked for three answers, and the validator waited for four.

**Cause:** The warning precedes the replay, and took the number from the genesis file.

**Fix:** It names no number, because a validator without its disk cannot know the current committee yet.

**Test:** `RecoveryWarningTest.warningNamesNoGenesisQuorumAfterTheCommitteeHasGrown` was an expected failure.

**Cost:** None.
