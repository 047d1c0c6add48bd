# A promotion was forgotten at an epoch boundary, and one liar split the order

**Found by** an independent test, on real processes. It is a remainder of [returning-first-site-forks](returning-first-site-forks.md).

**How it showed.** A standby was promoted, and the four members activated protocol version 5, which keeps the shares. The first site returned behind a partition, entered the epoch by a snapshot, and signed. With one liar
on both sides, two honest validators certified different payments at position 1.

**Cause.** A recovery's claim has q holders, so any q - 1 repliers include an honest one. But claims ended with their epoch, and the claim at a boundary has only q - 1 holders. Two such sets may share only f liars.

**Fix.** A final claim now names its epoch, is signed for the cluster, and outlasts the epoch at its peers and at its maker. A directory also keeps its last round of an earlier epoch. If a peer shows another process's
final claim above that round, the validator recovers, as it already did within an epoch. Only messages of peer version 5 change.

| Option | Obstacle |
|---|---|
| q replies for the first unit of an epoch, or only after a recovery | A boundary would stop while f validators are down |
| Compare the own record with the ordered units | That already happens for blocks, which is why the first version of the test passed without the fix. A snapshot skips them |
| Peers stay silent unless the request names their last claim | An aborted promotion that one peer saw would lock the first site out there for good |
| Carry the claims with their old signatures | Each reply would be verified against another epoch's keys and context |
| Recover on every earlier claim that is not the own one | Release 0.4.0 deletes the own one. More than f validators that return from it would stop the cluster |

**Cost.** Four more bytes per final claim, and one signature check per peer when a core starts. A promotion that was aborted in its last round trip can now also cause a recovery in a later epoch.

**Limits.** A peer of release 0.4.0, a peer that has lost its disk, and a new member hold no earlier claim, and a claim is dropped if its member's key or index changes. Every change other than an activation renews the shares,
which the first site gets only with a copy of `keys/epochs/`, and so with the standby's witness.

**Tests.** `SigningPermissionTest.returningFirstSiteRecoversAfterAPromotionInAnEarlierEpoch` failed without the fix. `promotedStandbyThatHasMissedAnEpochChangeNeedsNoRecovery` guards against a needless recovery.
