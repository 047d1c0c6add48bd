# Blocks that only a departed member held counted as pruned

**Found by.** An independent review, as a lead.

**Symptom.** A validator with a new disk gave up the heights that no current member had, while it was downloading them from a removed one. A reader would have got `PRUNED` meanwhile.

**Cause.** The core's unobtainable heights are both the reason to ask departed members and the store's proof of a loss.

**Fix.** The store also gets the heights that a connected departed member claims and has not failed to supply, and abandons none of them. In the first 10 s of a session, which that member may need to connect, it abandons no unobtainable height.

**Tests.** `EpochBoundaryTest.prunesNoBlockThatARetiredValidatorOffers`.

**Cost.** In the epoch after a removal, a true `PRUNED` of that kind comes up to 10 s later after a start.

The first form of that test passed without the fix, because the download ended before it looked. It now delays the retired validator's replies.
