# Beside a stopped validator and a wrong clock, block time kept a lag

**Found by** testers (models) of the [previous fix](stale-clock-block-time.md), which left the first row open, and by a developer (a model) who tested their leads.
In each case one of four validators is stopped or slow, and another's clock is behind, so the documented bound does not apply.

| Trigger | Cause | Fix | Test in `BlockTimeTest` |
|---|---|---|---|
| An outage or a restart. On real processes, receipts stayed 4.9 s early; with the fix, the worst lag was 730 ms | The clock that was behind disputed the jump, although it was below the time that the cluster had reached | Such a clock counts as agreeing | The three `outage...AWrongClockMisdatesNoInstruction`, which were expected failures. The case of 2,000 ms is restored |
| A second clock is behind for a while | It lowered its own validator's continued time for good | Only connected peers lower it. The own clock still limits each timestamp | `correctedBackwardJumpBesideAStoppedValidatorAndAWrongClockLeavesNoLag` |
| An epoch change | The continued time began again at the last block's | The process keeps it | `epochChangesBesideAStoppedValidatorAndAWrongClockMisdateNoInstruction` |

Each failed without the fix. The [earlier proof](stopped-validator-block-time.md) that the first row had no fix was wrong: the two runs do not have the same inputs, because the last block's time differs.
A clock that is over 2 s below an earlier timestamp is over 1 s wrong. Counting it gives it no more than a liar has, so a wrong jump still needs m wrong clocks at once, and m correct, connected ones refute it.
`outageBesideAStoppedValidatorLetsNoMinorityMoveBlockTime` and `clockThatIsBehindConfirmsNoJumpWhileAllValidatorsAreConnected` guard that.

Another tester (a model) broke the first version on real processes, and its author (a model) the second.

| Defect | Fix | Test, which failed before |
|---|---|---|
| Two clocks were a year ahead, and a third validator stopped. After a suspend of 3 s its correct clock seemed behind the continued time, and block time moved a year ahead for good | A clock is compared once, with the own timestamp that its unit links | `suspendBesideAStoppedValidatorLetsNoMinorityMoveBlockTime` |
| The same once block time led by a few seconds, as after hours of drift | The clock must be further below that timestamp than the own clock is above, so a lead at most doubles. This leaves the lag after an outage of over half the offset | `smallLeadBesideAStoppedValidatorLetsNoMinorityMoveBlockTimeFurther` |

**What cannot be fixed** is an outage that is longer than the offset. Take seven validators, of which 0 and 1 are slow or down, and let the last block have time T.

| | Clock of 2 | Clocks of 3, 4 and 5 | Clock of 6 | True time |
|---|---|---|---|---|
| Run A | Has jumped back: T + 5 s | Correct: T + 10 s | 5 s behind, as before the outage: T + 5 s | T + 10 s |
| Run B | Correct: T + 5 s | Two lie, and one has jumped: T + 10 s | Corrected in the outage: T + 5 s | T + 5 s |

The honest one of 3, 4 and 5 has the same inputs in both. Run B has four correct clocks at all times, so the bound forbids a timestamp above T + 6 s, which is 4 s early in run A.
This also rules out confirming the outage's duration by how far a majority's clocks have advanced. Waiting for the absent validators would let a clock stop ordering.
`outageBesideAStoppedValidatorAndASlightlyWrongClockMisdatesNoInstruction` is an expected failure.

**Cost.** Block time moves ahead for good if m clocks are wrong at once, of which f + 1 are ahead, while correct ones are absent. The others must be further behind than those are ahead. Before, all m had to be ahead.
