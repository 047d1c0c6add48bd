# A returning first site signed a round that its promoted standby had signed

**Found by** an independent test of the [permission to sign](promotion-forks-behind-congested-uplink.md), and present in release 0.4.0 too. The standby's uplink stalled between its last pass and its first unit, and ordering paused.
The first site started with its intact disk, saw the claim, waited, and signed the round that the quorum needed. The member was muted.

**Cause.** A process with an intact record set no fence after a rival's claim. But the claimant may have finished its recovery, and signed units that reached none of the repliers.

**Fix.** If a quorum has advanced without it, such a process skips every round up to the highest reply plus one, as a recovery does. It keeps its record, and still answers its peers.

| Option | Result |
|---|---|
| A full recovery after every rival claim | [Tried earlier](second-instance-takeover.md): two claimants that never signed stopped four intact validators for good |
| Skip those rounds always | Not built. If the whole cluster stands at one round, more than f such validators would wait for one another |
| A second, final claim before the first unit | Not built. It needs a new message, and a claimant may still die between it and its unit |

**Test.** `SigningPermissionTest.returningInstanceSkipsTheRoundsThatAClaimantMayHaveSigned` failed without the fix.

**Cost.** After a rival's claim, a returning validator counts among the f until it signs again, also if that rival never signed.

**Left, by reading.** The fork still needs an undelivered unit of the claimant, and one more fault: a liar among the q - 1 repliers, a restart of the returning site during its own wait, a restart of
the peers that hold the claim, or a cluster that has advanced at most one round since that site's last unit.
