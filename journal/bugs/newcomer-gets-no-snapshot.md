# With retention, no member could join once fewer than f + 1 genesis members remained

**Found by** an independent tester (a model) of the core, in two random runs on real processes. No release has this bug.

**Symptom.** The newcomer stayed at height 0, and the change in `dealing`, for ever. Ordering continued.

**Cause.** The [fix for removed members](removed-member-gets-no-snapshot.md) stopped every validator outside the newest committee from
asking it for a snapshot. A newcomer is outside it too, and its own committee, that of the genesis, had too few members left to confirm one.

**Fix.** Only a removed validator omits the request. The other two comparisons of the own index with 0 rightly include newcomers.

**Test.** `EpochBoundaryTest.newcomerGetsASnapshotAfterAllButOneGenesisMemberHaveLeft`, which failed without the fix.

**Cost.** None.
