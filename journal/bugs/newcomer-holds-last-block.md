# Nobody downloaded an epoch's last block from a new member

**Found by.** An independent tester (a model) of stalls, on real processes.

**How it showed.** Two recipients crashed after they had signed `ready`. The retired validators reported that they could be wiped,
and were shut down. After one more crash, a connected quorum of the new committee made no block.

**Cause.** A core asks only its own committee for blocks, and the newest committee only for a snapshot, which needs f' + 1 claims.
A retired validator checked only that f' + 1 peers hold its blocks. Also, `BlockChain.canInstallSnapshot` compared a snapshot with
the decided height, which includes the discarded batches above H.

**Fix.** `OtherEpochSync` downloads blocks up to H from the new members, and asks a further one after 600 ms of silence. A
validator that does not vote is not safe to stop or wipe until it has a block of its epoch, or f' + 1 members claim one. Once H is
built, every snapshot above it is accepted.

**Test.** `EpochBoundaryTest`: `lastBlocksComeFromANewMemberThatAloneHoldsThem`,
`retiredValidatorIsNeededUntilTheNextEpochHasOrdered` and `validatorThatDecidedBeyondTheLastBlockInstallsItsSnapshot`. Each failed
without its fix. The first version of the third passed without it, because its snapshot was at H. The reproduction waits for the
wrong 200, so an adapted copy requires 503, stops the retired validators nevertheless, and passes.

**Cost.** A retired validator answers 503 for a few more rounds.
