# The settlement example credited a payment twice

**Found by** an independent tester (a model) of readers and settlement.

**Symptom.** A frozen run that resumed after a second one applied a block again.

**Cause.** It read its position once, and overwrote the stored one.

**Fix.** Each transaction advances the position only from the start of its block, and otherwise fails. The database also records its cluster
and cycle length.

**Test.** `checks/overlapping_settlement.py`, in `scripts/test-release`. Without the fix it failed, with 2,500 cents credited for 2,000. The
reproduction passes.

**Cost.** None.
