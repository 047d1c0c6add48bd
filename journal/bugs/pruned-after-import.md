# `PRUNED` just after an import, and no import for an observer

**Found by:** an independent test.

**How it showed:** For up to 10 s after `import-archive`, the validator still reported the blocks as pruned. The command needed a validator's configuration.

**Cause:** The process looks for added files every 10 s, and the command did not wait for that.

**Fix:** While a process answers at the metrics address, the command waits until each replaced file's index lists its blocks. `observer import-archive` is the same command with an observer's configuration.

**Test:** `ArchiveTest.importSeesWhenTheStoreServesItsFiles` and `OfflineArchiveTest.observerImportsACopy`.

**Cost:** An import beside a running process takes up to 10 s longer.

**Later.** `OfflineArchiveTest.importWaitsUntilTheRunningProcessServesItsBlocks` runs the command, and fails without its wait.
