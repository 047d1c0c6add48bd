# An import filled the volume in front of an object store

**Found by** a developer (a model), as the same mistake as [backfill's](backfill-fills-archive-volume.md).

**How it showed.** `import-archive` wrote files whatever the free space, although such a volume is not sized for the history. On a full volume, new blocks and retention wait.

**Cause.** The command never looked at the free space.

**Fix.** With `archive_url`, each file waits until `min_free_disk_bytes` are free. The command fails, and can be repeated, if the process is not running or has freed nothing for 10 minutes.

**Cost.** Such an import runs at the store's rate. Unlike backfill, it may still take the whole margin for outages.

**Test.** `OfflineArchiveTest.importLeavesTheFreeSpaceInFrontOfAnObjectStore` failed without the fix.
