# A replacement and the resumed first process signed one round

**Found by** an independent tester (a model) of crashes and pauses. A validator was frozen, and a process with its keys and an empty disk took
its place. The first resumed within about 1 s of the end of that recovery. Both signed, and the member was muted.

[A later fix](promotion-forks-behind-congested-uplink.md) replaces the extension by own units and the expiry of claims.

**Cause.** Each process looked only for the other's units. The replacement signs one or two rounds after its last check, and the first process's
check passed in that interval.

**Fix.** A recovering process leaves a signed claim with q peers before its wait of 5 to 8 s, and peers return the highest claim in every reply.
Any q - 1 repliers include an honest holder. A process that sees another's recent claim makes a higher one, and waits in the same way. Of two waiting processes, the one with the
lower claim waits 13 to 16 s.

| Design point | Reason |
|---|---|
| The claim is signed | The report suggested that peers remember a nonce. One liar could then send any validator into recovery |
| It names a round, and expires eight rounds above it | A liar could otherwise replay an old claim at every restart |
| It precedes the wait, which costs a third pass | With the last pass, the first process could have been permitted just before |
| It is stored before it is sent | A marked original disk would take its own claim for a rival's after `unmark-recovering` |

A second tester (a model) broke the first version twice, on real processes.

| Defect | Fix |
|---|---|
| A claim sent the first process into recovery. Two mistaken second processes that never signed then stopped four intact validators for good | It keeps its record, and needs q - 1 replies. A process that sees another sign renews no claim |
| Replies counted at any age, so a process that was frozen during its pass signed on replies from before the claim | A pass permits a unit until 4 s after its start, and only a signed unit extends that |
| By reading: a process that recovers as an observer makes no claim, and signs at once in the next epoch | One that has not signed since its recovery makes a claim in each new epoch, and waits 5 to 8 s |

With q - 1 replies, the first process misses a unit that a dead replacement has sent only to peers that do not answer. That is the [limit](unmarked-rollback-fork.md) of any
unmarked old disk, and the signed round in a shared key directory closes it at the next start.

It is still no lease. Two processes that start at once from copies of one disk make no claim. Peers keep claims only in memory, and earlier releases keep none.

**Tests.** `SigningPermissionTest.firstInstanceDoesNotSignAfterAnotherHasFinishedItsRecovery` and `recoveringInstanceYieldsToALaterClaim` failed
with the checks of claims removed. `claimsOfProcessesThatNeverSignedStopNoIntactValidators`, `repliesThatPrecedeAClaimPermitNoUnitAfterALongPause` and
`instanceThatSeesAnotherSignRenewsNoClaim` failed with the first version.

**Cost.** One round trip and one fsync per recovery; two message types in peer version 3, and one safety record. An original disk that returns
after a replacement has made its claim waits 5 to 8 s, even if the replacement never signed. A start or an outage whose pass takes over 4 s costs one more round trip,
and [slower links](slow-link-never-signs.md) need an extension.
