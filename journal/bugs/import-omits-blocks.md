# `import-archive` omitted a copy's last blocks, and exited with 0

**Found by:** a model that reviewed the storage fixes, by reading.

**How it showed:** In a test, a log of 130 blocks was imported without the last 31, also into an archive whose file had exactly that
gap. The command succeeded, so an operator could have discarded the only copy.

**Cause:** An [earlier fix](start-hides-damaged-end.md) left out a file that the copy had not finished, whatever the archive held.

**Fix:** The file is imported if the archive has it or a later one, which shows that the chain has passed it. Otherwise the command
imports the rest, names the omitted heights and fails.

**Test:** `OfflineArchiveTest.importNamesTheBlocksOfAnUnfinishedFileUntilTheArchiveHasReachedIt`, which failed without the fix.

**Cost:** An import from the data directory of a running validator usually exits with 1, because of its newest blocks.
