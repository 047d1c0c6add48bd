# A replacement and the resumed first process signed one round

**Found by** an independent tester (a model) of crashes and pauses. A validator was frozen, and a process with its keys and an empty disk took
its place. The first resumed within about 1 s of the end of that recovery. Both signed, and the member was muted.

**Cause.** Each process looked only for the other's units. The replacement signs one or two rounds after its last check, and the first process's
check passed in that interval.

**Fix.** A recovering process leaves a signed claim with q peers before its wait of 5 to 8 s, and peers return the highest claim in every reply.
Any q - 1 repliers include an honest holder. A process that sees another's recent claim recovers too. Of two recovering processes, the one with the
lower claim waits 13 to 16 s.

| Design point | Reason |
|---|---|
| The claim is signed | The report suggested that peers remember a nonce. One liar could then send any validator into recovery |
| It names a round, and expires eight rounds above it | A liar could otherwise replay an old claim at every restart |
| It precedes the wait, which costs a third pass | With the last pass, the first process could have been permitted just before |
| It is stored before it is sent | A marked original disk would take its own claim for a rival's after `unmark-recovering` |

It is still no lease. Two processes that start at once from copies of one disk make no claim. Peers keep claims only in memory, and earlier releases keep none.

**Tests.** `SigningPermissionTest.firstInstanceDoesNotSignAfterAnotherHasFinishedItsRecovery` and `recoveringInstanceYieldsToALaterClaim` failed
with the checks of claims removed.

**Cost.** One round trip and one fsync per recovery; two message types in peer version 3, and one safety record. An original disk that returns
after a replacement has made its claim recovers too, even if the replacement never signed.
