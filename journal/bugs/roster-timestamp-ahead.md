# The roster's timestamp could put block time 5 minutes ahead

**Found by.** A reviewer (a model), by reading.

**How it showed.** `ceremony deal` accepted a roster dated 4 minutes ahead, and the genesis timestamp is the floor of block time.

**Cause.** The check allowed 5 minutes for clock skew.

**Fix.** It allows 1 s, as block time does, and the message says to repeat the step later.

**Test.** `CeremonyTest.refusesToDealForARosterThatWouldDateBlocksAhead`, which failed without the fix.

**Cost.** A member whose clock is behind waits for the difference.
