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

## Later: three more ways to lack the claim

**Found by** an independent test of that fix, on real processes. Each split the order with one liar, as before. So the limits above were bugs, and "renews the shares" was no protection: both sites can have the new ones.

| Cause | Fix | Test that failed without it |
|---|---|---|
| A peer had replaced its disk, or had run 0.4.0 during the promotion | A signing validator repeats its final claim to each peer whose last reply did not show it | `peerThatLacksTheFinalClaimOfAPromotionReceivesIt` |
| The standby had recovered under 0.4.0, and so had no final claim | It makes one for the round below its last unit, which shows no more than that unit. It is sent only once durable, or a power loss could send all validators into recovery | None; only the reproduction |
| A validator without shares recovers without a claim, and signed after q - 1 replies once they were restored | It recovers again, unless the shares have been renewed since | `EpochFailureTest.validatorThatHasRecoveredWithoutItsSharesRecoversAgainWithThem` |
| A removal shifted the committee indexes, so every peer dropped the claim | It is stored by member index, and its signature omits the index | `finalClaimOutlastsAChangeOfItsCommitteeIndex` |

**Cost.** A peer that has not answered the previous request verifies one more signature. Restored shares need q running peers, if the validator had also lost its disk. So does an upgrade between a recovery and its first unit.

**Open.** A new member, or a peer with a replaced disk, gets the claim only from the standby itself, and a replaced key invalidates it. If the standby is cut off from those peers, they and f liars can still admit a first site that has seen none of its units.
`returningFirstSiteRecoversAlthoughItsRepliersHaveReplacedTheirDisks` is expected to fail. A fix would have a recovering or joining validator collect all members' claims from q peers, which needs a new message.
Requiring q replies after every snapshot was rejected, because a lagging validator could then not complete a quorum of exactly q.

**Reruns.** The first reproduction passed twice, but both times because the first site saw the standby's units in blocks. In its variant with a promotion under 0.4.0, the claim of the earlier epoch caused the recovery.
