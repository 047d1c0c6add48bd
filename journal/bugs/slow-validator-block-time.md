# One wrong clock and one slow validator dated receipts 2 s early

**Found by** an independent tester (a model) with lying validators. Validator 3 of four dated its units an hour back, and validator 2's messages
took 2 s. Three quarters of the receipts were dated over 1 s before their instruction was signed.

**Cause.** An envelope's wait ended once a quorum's units were causally newer than it. A quorum holds only q - f correct clocks, which is no
majority. The simulator's checker exempted exactly that case.

**Fix.** The causal bound also shows which strong parents have wrong clocks. If a majority of connected validators remains without them, some
are merely slow, and the bound counts only once it is 3 s old. The first version took the bound's age alone. After a stall it still misdated by 1.3 s,
because the slow clock also limits the parents' timestamps, so those parents must be new enough too.

That passed in the simulator, and the reproduction still failed, with a finality of 0.4 s. The inference is that the gateway had moved to the validator with
the wrong clock, which held nothing. A validator whose clock is behind those of f + 1 others now holds envelopes by theirs. It adds 800 ms for their units' transit; with 300 ms, four of 3,986 receipts in one run on a busy machine were up to 1,057 ms early. A liar that changes its code can still
misdate what it is sent; the promise excludes that.

**Why no longer wait.** Take four validators, of which 3 has a clock that is behind, and 2's units take D to arrive. Either 3 lies and 2 is honest,
so the bound on block time demands a wait of about D - 1 s. Or 2 lies and 3 is honest, so finality is due within 3 s. The others cannot tell which.
Dating blocks by fewer than a majority of the clocks would give up the upper bound for odd n. So the two promises hold together only if "connected"
bounds the delay, and 3 s is both the promised latency and the transport's timeout. `BlockTimeTest` has a longer delay as an expected failure.

**The same mistake.** A unit that one envelope fills has no clock frame, so after an outage time advanced by 1 s per round. The next unit now
takes no envelope, and the clamp uses the clocks of both.

**K1** (seed 3036102) was the checker's error. It took a conflicting envelope that was signed after the entry had become final for the signing of an
older one in a unit. A repeated enrolment had the same error. The checker now also demands the bound while a majority of correct clocks is connected, for 3 s.
The promise check exempted stalls beside any liar, and now only beside those that copy envelopes into their own units.

**Tests.** `BlockTimeTest.slowValidatorAndWrongClockMisdateNoInstruction` and `timeAdvancesAfterAStallAlthoughOneEnvelopeFillsEachUnit` failed
without the fix, by the new checker.

**Cost.** While fewer than a majority of the clocks is both correct and prompt, envelopes wait up to about 2.1 s longer.
`silentValidatorAndWrongClockDelayAnInstructionByUnderThreeSeconds` has that case. The reproduction passes, with a worst lag of 945 ms. Its
median finality rose from about 0.3 s to 1.8 s, and its p99 was 5.0 s, at a load average of 100 on 32 cores.

**Not every run passes.** With the final code, two of three runs passed, with a median finality of 3.3 to 4.1 s. The third had receipts up to 6.7 s early. One run
with a delay of 2.7 s, before the last change, had up to 8.9 s. Two clusters and their proxies then shared four cores of a busy machine, so the slow validator's real delay
may have exceeded 3 s. That was not measured. Three later runs on twelve cores of their own passed, with worst lags of 708, 945 and 927 ms.
A [freeze of the slow validator](stopped-validator-block-time.md) gives that symptom.

**During an upgrade** a validator of 0.2.0 still misdates the envelopes that it includes. A tester (a model) once saw 1,345 ms in a mixed cluster. With one clock behind and four freezes of 1.8 s of another validator,
the worst lags were 1,841 to 1,892 ms beside two validators of 0.2.0, and 912 to 947 ms once all four were upgraded, still in protocol version 2.
