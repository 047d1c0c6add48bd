# Rules that switched off fetching for good

Covers `pending-unit-blocks-backlog-fetch`, `faked-slow-link-stops-ordering` (K37), `lagging-validators-wait` and `stale-download-target`.
[Waits](../waits.md) lists every other wait.

**Found by** independent testers (models) of lying validators, of crashes and of exact quorums, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| One liar of four stopped ordering for as long as it sent old units | No backlog was requested while the lowest pending unit of *any* peer lacked only queued parents, and a unit with a wrong control hash lacks none. The measured queue expired by rounds, which had stopped | The oldest units of f + 1 peers must all lack only queued parents, and the quorum round must have advanced within 3 s |
| Five liars of 16 stopped ordering; two honest lagging validators lengthened a pause by 30 s | Nothing above the q-th highest status was requested while five sources were slow. Liars controlled both, and an honest lagging peer the first | f + 1 sources must be slow, that status must rise every 3 s, and the cluster must gain five blocks in 2 s |
| A validator stayed in `DOWNLOADING` for a block that its peers had lost in a crash | The target assumed that a claimed height never falls | The state ends at the (f + 1)-th highest claim |
| By reading: a validator whose downloads fail neither fetches nor decides | `DOWNLOADING` had no exit but progress | It does both after 3 s without a block, while the cluster is waiting |

The common rule is that an optimization holds only while the cluster certifies blocks without this validator. Liars can renew that only by
completing checkpoints, and then nothing is stalled. `HeightProgress` counts only new maxima, so falling and rising claims renew nothing.

| Rejected without building | Reason |
|---|---|
| Rank q - 1 for the status | With four validators it equals the cluster's height, so the limit would never apply. Two honest lagging peers still trigger it |
| End the limit after some seconds without an own block | Liars that release one block per interval renew it for ever |

**Tests.** These failed without the fix: `SuppressedFetchTest`, and in `SynchronizerRulesTest` `slowLinkLimitEndsUnlessAllClaimsRise`,
`downloadTargetFallsWithTheClaims` and `validatorWhoseDownloadsFailDecidesFromUnitsWhileTheClusterWaits`. Two older cases of that class asserted
that a validator waits for claims that never change. Their claims now rise, as those behind a queue do. `slowLinkLimitHoldsUntilAConstantClaimTimesOut` pins
how long constant claims keep the limit. All four reproductions pass. That of the download target came to race with the bulk lane, which now opens early. An adapted copy holds
that lane at both ends, counts only attempts that lose the block, fails on 0.2.0 and passes now.

**Cost.** A validator on a slow link receives copies of queued units while the cluster makes under 2.5 blocks a second. With more than 15
validators it needs longer to find out that its link is slow, and requests more blocks twice until then. Neither was measured.

**Seeds.** No seed had found these stops. The simulator now has liars that aim at fetching, slow links and outages of the bulk lane. Of 800 seeds from
5,000,001, 71 had those liars. With the three changed classes reverted, four stopped for good (5000049, 5000129, 5000432, 5000571), and with the fix none.
