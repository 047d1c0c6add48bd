# Offline `export` and the audit passed a missing start or a damaged end

**Found by:** an independent tester (a model) of the readers, once; an independent tester (a model) of the operator's tools then
showed the damaged end on real processes.

**How it showed:** Without a range, `export` exited with 0 although the first archive file was missing, or the log was cut or
overwritten at its end. `audit verify` passed that end too, and a `--from-height` above every block.

**Cause:** Both took the stored heights for the expected ones.

**Fix:** `LogReader` states both ends. The start is 0 with an archive, and otherwise the retained position. The end covers the
height that the log has recorded, the last block file, and one more block if durable records after the last block are damaged.
`export` without an end fails there, and the audit reports a gap. An audit of no block fails.

**Test:** `OfflineArchiveTest`: `exportsNothingByDefaultFromAnArchiveWithoutItsFirstFile`, `rejectsALogThatIsCutOff`,
`rejectsALogWhoseLastBlockIsDamaged` and `passesNoAuditThatHasCheckedNothing`. All failed without the fix.

**Cost:** An archive that starts later needs `--from` or `--from-time`. An old backup, or an archive that has lost its newest
files, is still a valid prefix: nothing in it shows the loss.
