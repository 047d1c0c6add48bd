# A slow liar kept backfill from asking the retired validators

**Found by.** An independent tester (a model) of the core, by reading.

**How it showed.** In the simulator, a validator never obtained blocks that members claimed and did not supply, although a retired
validator held them.

**Cause.** Departed members were asked only once no member claimed any missing block.

**Fix.** They are also asked once backfill has been open for 40 s.

**Test.** `EpochBoundaryTest.retiredValidatorSuppliesTheBlocksThatMembersOnlyClaim`, which failed without the fix.

**Cost.** Up to two further downloads, which may repeat those from members.
