# `audit compare` failed where only some validators had retention

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** Three of four sources ended with `PRUNED` while the older history of the fourth was read.

**Cause:** Each source fixed its start at once, and then waited.

**Fix:** After `PRUNED`, a source continues at the position that the error names.

**Test:** `RemoteSourceTest.continuesAfterWhatTheValidatorHasPrunedSinceItsStatus`, which fails without the fix.
The reproduction passes.

**Cost:** What a validator prunes during the command is not compared.
