# A returning first site signed a round that its promoted standby had signed

**Found by** an independent test of the [permission to sign](promotion-forks-behind-congested-uplink.md), and present in release 0.4.0 too. The standby's uplink stalled between its last pass and its first unit, and ordering paused.
The first site started with its intact disk, saw the claim, waited, and signed the round that the quorum needed. The member was muted.

**Cause.** A process with an intact record set no fence after a rival's claim. But the claimant may have finished its recovery, and signed units that reached none of the repliers.

**An attempt, undone.** In `70a59802`, such a process skipped every round up to the highest reply plus one, if a quorum had advanced without it. The reproduction passed. A second independent test then showed:

- **A worse bug.** A promotion was aborted by another validator's failure, and the first site returned and skipped the round that the quorum needed. Once that other validator came back with an empty disk,
  ordering stayed stopped for good, with all four running. Release 0.4.0 continues there. A muted member is the lesser harm.
- **The fork remained** if the peers restarted before the first site, because they keep claims only in memory.

| Option | Result |
|---|---|
| A full recovery after every rival claim | [Tried earlier](second-instance-takeover.md): two claimants that never signed stopped four intact validators for good |
| A second, final claim before the first unit, which q peers store durably; only that one causes the skip | Not built, and the best next attempt. An aborted promotion then costs nothing, and a finished one counts among the f either way. It needs a new peer message |

**Test.** `SigningPermissionTest.returningInstanceSkipsTheRoundsThatAClaimantMayHaveSigned` is expected to fail.

## Later: the final claim

Peer version 5 has the second option. After its wait, a claimant signs a final claim for its fence, and repeats its pass with it. Peers sync both kinds of claim before they answer. Only then does the
claimant set its fence. A process that sees another's final claim at or above its own last round treats it like an unknown own unit, and recovers.

| Design point | Reason |
|---|---|
| The final claim has its own signature | A liar could otherwise turn an aborted promotion into a finished one |
| The returning site recovers with q replies, instead of skipping with q - 1 | q - 1 replies can hide the standby's round behind f liars. A validator that skips a round needs q others anyway |
| A process with an intact record also finalizes its claim | A standby that enters an epoch unsigned has such a record, so the roles can be reversed |
| First claims are durable too | Otherwise a peer's restart could let two claimants both finalize |
| A peer takes a final claim only beside the highest first claim | A yielding process could displace the winner's |
| One write per peer in 500 ms | A liar can sign any number of claims |

**Cost.** A recovery takes one more round trip and three more syncs in sequence. A promotion that is aborted within its last round trip counts as finished, so the member is among the f until q others answer.

**Limit.** Claims end with their epoch. If the standby stops just after a boundary, and its units of the new epoch reach none of the repliers, the first site is an [old disk](unmarked-rollback-fork.md).

**Tests.** `returningFirstSiteDoesNotRepeatTheUnitOfItsStandby` runs a real standby, also with a power loss of all peers, and forked without the fix. `abortedPromotionAndALostDiskDoNotStopTheCluster` has the
case that undid the first attempt. The expected failure passes, now that its claimant sends the final claim too.

## Later: a final claim in every epoch

**Fix of that limit.** Every validator leaves a final claim at the epoch's start round before its first unit there. It does not wait, because it has an intact record. Unless it has inherited its permission, it first runs
an ordinary pass, so that it cannot displace the claim of a process that may have signed.

| Option | Result |
|---|---|
| Only directories that have ever recovered claim | Not built. It needs a record that outlasts epochs, and misses promotions under release 0.4.0 |
| Peers carry final claims into the next epoch | Not built. A new or wiped peer has none, and the signature is bound to its epoch |
| Compare the own record with the ordered units | Not built. It misses a standby whose units were never ordered |
| Report `STARTING` during the claim | Built first. `EpochChangeTest` then lost 16 of 790 submissions at the boundary, so the phase stays `ACTIVE` |

**Cost.** Each boundary takes one more round trip and two more syncs. Like a lease, the claim has q - 1 holders, so f liars can hide it.

**Test.** `returningFirstSiteDoesNotRepeatTheFirstUnitOfAnEpoch` violated `no_equivocation` without the fix, also with a power loss of all peers.
