# A stopped validator's clock moved block time ahead for good, or held it back

**Found by** a reviewer (a model) who read the [previous fix](stopped-validator-block-time.md), and by that fix's author (a model) on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Of seven clocks, two stay a year ahead. A third validator stops with its clock ahead, and 20 s later a fourth clock jumps for 2 s. Every later receipt was dated a year ahead | The stopped validator's last clock counted for the whole epoch, so it completed a majority that never existed at one time. No release has this bug | A peer's clock counts only up to the own clock before its unit's arrival |
| A clock is behind, and a validator with a delay of 2 s freezes. Receipts were dated up to 1,043 ms early; in the simulator 1,015 ms, and 1,815 ms with a delay of 2.8 s | The delay made its clock look 2 s behind, which limited the correct timestamps. Envelopes waited for that only while it was connected | The next row's, which leaves no lag |
| Beside a wrong clock, a delay of 4.8 s misdated receipts, and a restart beside a stopped validator stopped block time | Each timestamp needed the majority anew | Only a jump needs it. An own timestamp or a block's time continues with the monotonic clock |

A continued time is no further ahead than the one that it continues, unless the monotonic clock drifts. A drifting host has both clocks wrong alike, so the peers'
clocks must still limit it. Their units' arrival cannot tell a drift from a delay, but a unit was created after the own unit that it links, which bounds its clock from above.

A second tester (a model) broke the first version twice on real processes, and the second by reading.

| Defect | Fix | Test |
|---|---|---|
| After one restart beside a stopped validator and a wrong clock, the median finality stayed at 4.5 s. That version held envelopes for disconnected validators too. Limited to a lag of 2.2 s, it still gave 4.1 s, by inference because gateways fail over | That wait is removed | `outageBesideAStoppedValidatorAndAWrongClockDelaysNoInstruction` |
| A stopped validator's last unit arrived after a partition, and held block time 18 s back. A unit counted as created with the own unit of its round | The linked unit | `lateUnitOfAStoppedValidatorAndAWrongClockMisdateNoInstruction` |
| A majority's past jump stayed in the continued time. A stall loosens the bound, so a minority then moved block time ahead by its duration | The bound lowers the continued time for good | `pastJumpOfAMajorityLetsNoMinorityMoveBlockTimeAfterAStall` |

| Rejected without building | Reason |
|---|---|
| Forget a clock after some seconds | With rounds that are slower than that, no majority would confirm the time after an outage |
| Let the continued time run 500 ppm slow, in place of that bound | The lag beside a slow validator would return within hours, and a slewed clock drifts faster |
| Store the monotonic time with a confirmed timestamp | It survives no reboot, and Java does not define it across processes |

**What stays open** is the case of the previous entry's proof. After an outage of the validators with correct clocks, nothing but a majority can tell its duration
from a jump of their clocks. Block time then advances, but lags by that duration. If a slow validator completed that majority and then stops, its delay less 1 s remains as the lag.

**Tests.** In `BlockTimeTest`, these failed without the fix: `clockOfAStoppedValidatorConfirmsNoLaterJump`, `slowValidatorThatDisconnectsAndWrongClockMisdateNoInstruction`,
`restartBesideAStoppedValidatorAndAWrongClockMisdatesNoInstruction` and, from 4.8 s, `validatorWithADelayOfOverThreeSecondsMisdatesNoInstruction`. That one has its case of 4 s again, and
replaces the expected failure of 4.8 s. `timestampsFollowAMajorityOfClocksThatFallsBehind` guards the limit on drift. `epochThatStartsAheadOfAllClocksDelaysNoInstruction` failed with the first version, which took the epoch's start for a peer's clock. Three tests named `outage...MisdatesNoInstruction` are expected failures.

**Cost.** After a restart of all, the time may jump one round later. A host whose
monotonic clock drifts can lead by more than 1 s, if the majority links its units that much later, as in an idle cluster.

**Later changes.** A [further rule](outage-block-time.md) fixes the three expected failures, and narrows what stays open.
