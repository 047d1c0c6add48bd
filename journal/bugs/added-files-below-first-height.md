# Files restored below `archive_first_height` were never served

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** Every check of the restore passed, but the restored entries gave `PRUNED`.

**Cause:** The validator looked for added files only at required heights.

**Fix:** It also looks below the setting, without requesting those heights from peers.

**Test:** `ArchiveTest.servesFilesThatAreAddedBelowTheFirstConfiguredHeight`, which failed without the fix. The reproduction
needed `--new-volume` for its lost archive; that copy passes.

**Cost:** With the setting, the archive directory is listed every 10 s.
