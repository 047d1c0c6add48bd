# K60: a short step of a majority's clocks moved block time ahead for good

**Found by** a developer (a model), as the cost of [an earlier fix](outage-block-time.md).

**How it showed.** Three of four clocks were a year ahead for 2 s. Every later deadline expired at once, and nothing could lower block time.

**Cause.** A step that a majority confirmed was followed at once, whatever its size.

**Fix.** `ClockStepLimiter` filters the clock that a validator puts into its units. Within one process it gains on `CLOCK_BOOTTIME` by at most 60 s at once, and then by one second per second. So a wrong step
gains a minute plus its own duration, and the true time catches up that long after the correction. The rule is local, and changes no format.

| Design point | Reason |
|---|---|
| `CLOCK_BOOTTIME`, not the monotonic clock | A [suspend](suspended-host-block-time.md) of any length is still followed at once. Other systems than Linux have no limit |
| The limit never falls | A clock that steps back and is corrected needs no new allowance |
| The limit is at least block time | One validator whose clock is corrected follows the others at once |
| A clock that starts over 60 s below block time sets no limit | It is provably wrong, so its correction is expected |

| Option | Result |
|---|---|
| Limit only the timestamp, and report the true clock | Built first. Envelopes then waited for ancestors that looked a year old: the new test's instruction was in none of the next 12 blocks |
| Follow no large step until a restart, like ntpd's panic threshold | Not built. A correct step would then need an operator at f + 1 members |
| Hold envelopes while a step is unconfirmed | Not built. A clock could stop ordering |
| Lower block time afterwards | [Removed earlier](reset-block-time-order.md): it contradicts watermarks that readers have acted on |

**What no rule can fix.** A start has no elapsed time to compare with. In run A all validators restart after 1 s with clocks a year ahead, and in run B after an outage of a year with correct clocks. Their inputs are equal, and run B
must date its receipts correctly. So block time still follows a wrong majority if f + 1 validators start while it lasts. A step in a running process is ambiguous in the same way, so the rule must err in one of two runs. It now errs in the one that heals.

**Cost.** If the clocks of all but f validators were behind by X > 60 s since their start, or their virtual machines were paused that long without the guests counting it, receipts are dated early for X - 60 s after the correction.
Restarting a majority of the validators ends that at once. A validator logs a warning while its limit applies.

**Tests.** `BlockTimeTest.correctedJumpOfAMajorityExpiresNoFutureDeadline`, which was an expected failure, and `stepOfAllClocksMovesBlockTimeAheadByAtMostAMinuteAndItsDuration` failed without the fix. Three more guard the design points.
`EpochChangeTest.changeKeepsABlockTimeThatWrongClocksHaveAdvanced` now restarts its validators to advance block time by a day; its assertions are unchanged.

**On real processes,** all four clocks were a year ahead for 5 s. 13 s after the correction, block time led by 51.1 to 51.6 s, and the p99 of the run was 407 ms. That was one run, without a comparison.

## Later: an earlier error disabled the limit

**Found by** an independent test. Three validators started in turn with clocks 2 h ahead, which were corrected within seconds. A later step of 4 s then moved block time by the whole 2 h.

**Cause.** "The limit never falls" was wrong: it kept the allowance of every earlier forward error for the life of the process.

**Fix.** The limit returns to 60 s above the clock whenever that clock is between 1 s below block time and 60 s above it.

**Cost.** If a majority's clocks stay X behind for longer than X, block time confirms them, and their correction is followed gradually too.

**Test.** `correctedErrorsAtEarlierStartsDoNotRaiseTheLimitOfAStep` failed without the fix.

## Later: a restart while block time was ahead removed the limit

**Found by** an independent test, by reading. After a wrong step had put block time 90 s ahead, restarted validators with correct clocks followed the next step by the whole year.

**Cause.** "A clock that starts over 60 s below block time is provably wrong" was wrong: block time may be.

**Fix.** Such a clock may pass block time by as much as it started below it, less those 60 s. A clock that has lost its date keeps an allowance of years, and a correct one has seconds. Allowing only 60 s above block time was rejected, because
receipts would then be dated early after every longer outage that has reset the clocks.

**Cost.** If most clocks start D below block time after an outage that was longer than D, the rest of their correction is followed gradually. Each restart with a further wrong step can double block time's lead.

**Test.** `BlockTimeTest.restartWhileBlockTimeIsAheadKeepsALimitOnTheNextStep` failed without the fix.
