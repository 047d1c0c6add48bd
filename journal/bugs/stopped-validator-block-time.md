# One stopped validator and one wrong clock stopped block time

**Found by** a developer (a model) who reran the [slow validator's reproduction](slow-validator-block-time.md) on saturated cores. One of three runs
dated receipts 6.7 s early. Its units were not kept, so that this was its cause is an inference.

**Cause.** Block time was the third highest of four validators' timestamps. With one clock behind, that was the slow validator's, and it stood still
whenever that validator froze or lost its connections. Deadlines did not pass meanwhile.

**Fix.** Two changes, which help only together.

| Change | Reason |
|---|---|
| From protocol version 3, block time is the (f + 1)-th highest timestamp | Every quorum has f + 1 honest creators. Liars still cannot move it past an honest timestamp, and the majority's clocks limit each of those |
| That limit adds the monotonic time since a peer's newest unit to the clock in it | Otherwise the stopped validator holds the others' timestamps back. The estimate of a correct clock is not ahead of it |

**What cannot be fixed.** Two validators of four may see a third clock that is a year behind theirs, and nothing of the fourth: after a restart or in a new
epoch, while it is down. Either their clocks are correct, or both are a year ahead and the other two are correct. Their inputs are the same in both runs.
Following their own clocks would date every later receipt a year ahead in the second run, for good, so they must stay behind in the first, until the fourth
returns. Likewise, a clock whose units take D to arrive looks like one that is D behind. The lead of 1 s and the wait of 3 s cover a D of about 4 s.

**Tests.** In `BlockTimeTest`: `slowValidatorThatFreezesAndWrongClockMisdateNoInstruction`, `disconnectedValidatorsAndWrongClocksMisdateNoInstruction` and
`passedDeadlineExpiresBesideAStoppedValidatorAndAWrongClock` failed without the fix. `minorityOfClocksThatAreAheadLeavesBlockTimeCorrect` guards the upper bound. The expected failure with a delay of
4 s became a passing test with 3.8 s and an expected failure with 4.8 s, both in version 3. The restart is a second expected failure.

**Cost.** Blocks of protocol version 3 differ, and earlier versions keep the bug. Block time is now ahead for good once f + 1 validators have each seen a majority of
clocks ahead; before, a majority had to see that.

**Later changes.** This fix [let a stale clock count](stale-clock-block-time.md), and left an error of 1,043 ms on real processes. That entry also narrows both expected failures.
