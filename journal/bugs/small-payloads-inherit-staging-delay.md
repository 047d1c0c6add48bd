# Small payloads waited as long as the last large one

**Found by:** a simulation of a busy member, before the release of staged payloads.

**How it showed:** After a slow onset, a validator's own envelopes took 1.4 s for good, and its forwarded ones 0.5 s.

**Cause:** The stager keeps as many contents as the last confirmation needed. Small payloads need none, so they never corrected that number.

**Fix:** A small payload limits it to its initial value.

**Test:** `ForwardingTest.smallPayloadsDoNotInheritTheDelayOfLargeOnes`.

**Cost:** None.
