# Retention removed the blocks that ready newcomers lacked

**Found by.** An independent tester (a model) of the core, on real processes with one lying validator.

**How it showed.** The liar held the `ready` record while two newcomers that had signed it were stopped, and retention removed
their next block. After the boundary, they and the one remaining honest member were a connected quorum, and made no block.

**Cause.** Retention waited for a quorum of the current committee only. Its members may leave, and one holder cannot confirm a
snapshot.

**Fix.** While a change is preparing, retention also waits until q' recipients claim a snapshot (`RetentionLimit`). Any quorum
then contains f' + 1 that can reach H by blocks, and confirm its snapshot to the rest. The limit is dropped when the disk is
nearly full, because a full disk would stop the ordering that a cancellation needs.

**Rejected.** Letting a newcomer install an unconfirmed snapshot could lose blocks whose checkpoints only liars hold. Holding
retention from `start` on would fill disks whenever newcomers are never started.

**Test.** `EpochBoundaryTest.retentionKeepsTheBlocksThatReadyNewcomersLack`, which failed without the fix.

**Cost.** The data directory exceeds `retention_bytes` while a preparing change lacks more than f' recipients. If the disk becomes
nearly full then, the next quorum again depends on the retired validators, which report that they are needed.

**A second cause.** With the blocks kept, an adapted reproduction still failed: after 60 s the newcomers had fetched all but the last few dozen of 1,659
blocks. With one holder, the core fetches only 24 blocks per stall. The proof makes H certain, so `OtherEpochSync` now also asks members of both
committees while fewer than f + 1 are ahead.
