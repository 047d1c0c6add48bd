# A returning first site signed a round that its promoted standby had signed (open)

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
