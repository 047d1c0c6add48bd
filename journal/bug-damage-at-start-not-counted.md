# Damage found at a start raised no alert

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed:** The validator recovered from damage in its newest segment, and every counter stayed 0.

**Cause:** Losses were reported only as changes of the stored heights, of which a start has none.

**Fix:** Damage in the replay window counts as one damaged block. An old file that is missing with its index still shows only as
missing blocks.

**Test:** `RepairTest.countsDamageThatAStartFinds`, which failed without the fix.

**Cost:** None.
