# A validator that was removed while down never retired

**Found by.** An independent tester (a model) of reconfiguration, on real processes.

**How it showed.** Peers had pruned the blocks that it missed. It kept its shares, and `/maintenancez` asked for signing peers for
ever.

**Cause.** Erasure and the retired core both needed block H.

**Fix.** Once f' + 1 members claim a block of the newest epoch, nobody needs its votes. If it then receives no block for 20 s, it
records the entered epoch, starts a retired core that keeps the old chain's heights, and erases its shares. The store stays in the
old epoch, so each start repeats the wait.

**Rejected.** Restarting the old epoch as a follower is impossible within a process, because the ledger outlasts the core and
cannot go back.

**Test.** `EpochBoundaryTest.memberThatWasRemovedWhileDownRetiresWithoutThePrunedBlocks`, which failed without the fix. The
reproduction passes.

**Cost.** Its history ends before H.
