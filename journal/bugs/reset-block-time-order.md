# K6: `--reset-block-time` dated entries before a reader's watermark

**Found by.** Known by reading; an independent tester (a model) of reconfiguration showed it on real processes.

**How it showed.** With correct clocks, `tail` printed an entry dated 14 s before its predecessor.

**Cause.** The next epoch started at the time of the proposal, whatever the last block's timestamp was.

**Fix.** The option is removed. A reset that lowers block time always dates later entries before a watermark that readers have
already acted on, and one that does not lower it has no effect. `approve` and the validators refuse a proposal with a reset. If an
older validator orders one, no upgraded recipient signs `ready`, and members cancel it. Proofs of existing resets still verify, so
no protocol version is needed.

**Rejected.** Allowing the reset only while block time is ahead, with an error in readers that cross it, keeps the wrong answer
for readers of earlier releases and breaks the search by time.

**Test.** `EpochFailureTest.resetOfBlockTimeIsRefusedAndNeverCompletes` and `ProposalReviewTest.refusesAResetOfBlockTime`. Both
failed without the fix. The `header_chain` invariant no longer exempts a boundary. `EpochChangeTest` asserted the reset, and now
asserts that time does not decrease.

**Cost.** Availability: after a majority's clocks were ahead, block time stays there until the true time has caught up, and
earlier deadlines expire meanwhile. No command shortens that.
