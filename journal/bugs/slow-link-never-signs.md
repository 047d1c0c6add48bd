# A validator behind a slow link never signed again

**Found by** an independent tester (a model) of the core. With one of four validators down and a delay of 2.1 s each way at another, no block was certified in 60 s.

**Cause.** The [fix for a second instance](second-instance-takeover.md) let replies permit a unit for only 4 s from their request. With a round trip of over 4 s, every
pass had expired when it ended. So the validator signed nothing after a start, a recovery or a pause of 2 s. If the quorum needed it, its peers needed its replies
too, and ordering stopped for as long as the link was slow. No release has this bug.

**Fix.** After two passes of over 4 s in a row, the next request asks for an extension, to twice the shorter one's duration and at most 60 s. A peer that
grants it answers a later claim of that validator only after twice the extension, because the permitted unit crosses the slow link too. The claimant's q repliers include
an honest one of the q - 1 that granted it. That peer shows the claim in its later replies, so they need not delay it further. A permission that needed an extension does not
pass to the next epoch.

| Rejected without building | Reason |
|---|---|
| A longer fixed lifetime | Every recovery would have to wait as long |
| Extend it without telling the peers | A slow link is a reason to start a replacement, which would then sign beside the first process |

**Tests.** `SlowLinkTest.orderingContinuesOverALinkWithALongDelay` and `validatorThatStartsBehindALongDelaySignsAgain` failed without the fix from 2.5 s each way. So did
`SigningPermissionTest.recoveryOutlastsTheExtendedPassOfAnotherInstance`, which tests the claimant.

**Cost.** Three bytes in a request of peer version 3. A recovery that follows an extended pass waits up to 112 s longer. While rounds take over 2 s, each unit still costs a round
trip. Peers keep extensions only in memory, like claims, and earlier releases keep none.
