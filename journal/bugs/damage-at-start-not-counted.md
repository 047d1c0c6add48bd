# Damage found at a start raised no alert

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed:** The validator recovered from damage in its newest segment, and every counter stayed 0.

**Cause:** Losses were reported only as changes of the stored heights, of which a start has none.

**Fix:** Damage in the replay window counts as one damaged block. For a segment that is missing with its index, the gap after
the preceding block counts, unless block files have filled it, so a repaired loss raises no alert at later starts. A block file that
is missing with its index cannot be told from one that was never fetched, and shows only as missing blocks.

**Test:** `RepairTest.countsDamageThatAStartFinds` and `countsTheBlocksOfASegmentThatIsMissingWithItsIndexOnce`, which
failed without the fix.

**Cost:** A start reads about one more index per run of missing segments.
