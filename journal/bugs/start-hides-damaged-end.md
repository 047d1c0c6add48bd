# One start hid a damaged end from the audit and `export`

**Found by:** an independent tester (a model) who reviewed the storage fixes.

**How it showed:** After one start or `mark-recovering`, both passed a log that had lost 100 of 101 entries. `export` also passed
an archive with only its marker, and an import from a data directory published its unfinished last file, which the audit then took
for a gap.

**Cause:** The check of the end read only the newest segment, which each start creates.

**Fix:** It reads back to the segment of the last block. `export` without an end needs a block, and the import omits an unfinished
file, [and says so](import-omits-blocks.md).

**Test:** `OfflineArchiveTest`: `rejectsALogWhoseLastBlockIsDamaged`, `exportsNothingFromAnArchiveThatHasOnlyItsMarker` and
`importOmitsTheUnfinishedFileOfADataDirectory`, which failed without the fix. The reproduction passes, with its variants.

**Cost:** The audit may scan one more segment.
