# K8: an incomplete copy passed the audit and replaced intact blocks

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** The last file of a copy held 31 of its 100 blocks. `audit verify` passed, and the documented `rsync` then
destroyed the only copy of the other 69.

**Cause:** The audit ended at the last stored block, and nothing guarded the copying.

**Fix:** The audit expects every height of the last block file. `validator import-archive` replaces the `rsync`: it verifies each
block and its signature, merges them with the valid blocks of the existing file, and renames the result.

**Test:** `OfflineArchiveTest.rejectsACopyWhoseLastFileHasAGap`, which failed without the fix, and
`importMergesTheValidBlocksOfACopy`, which fails if the import keeps none of the archive's blocks. The reproduction passes.

**Cost:** An import is slower than a file copy, because it hashes every block. Files that an operator copies in by hand still
bypass it, although retention deletes no original that differs from them.
