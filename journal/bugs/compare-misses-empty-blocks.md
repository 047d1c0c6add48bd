# `audit compare` passed two conflicting chains

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** After a rollback of all validators, the new chain had only empty blocks where the old one had a payment. It
looked like a prefix.

**Cause:** Empty blocks were dropped, and the sources were merged by position.

**Fix:** They are merged by height. Blocks of one height must be equal, adjacent ones must link, and positions must not decrease.
A running validator adds its newest checkpoint, verified.

**Test:** `OfflineArchiveTest.findsAConflictWithAChainThatHasOnlyEmptyBlocksAfterTheFork`, which failed without the fix. The
reproduction passes.

**Cost:** None. Two chains that agree in every entry, and differ only in empty blocks that no two sources show, still pass.

Since the key directory records the signed round, the reproduction's validators no longer become ready after its rollback. An adapted copy
rolls that directory back too, and passes.
