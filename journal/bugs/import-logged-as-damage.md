# A file that an import had replaced was logged as damaged

**Found by** an independent test, once.

**Cause.** A read before the next search for added files used the old index, found another record at its offset, and rebuilt the index with a warning. No block was lost, so no metric or alert changed.

**Fix.** A rebuild that adds heights and loses none is logged as a replacement.

**Cost.** The storage module's tests need a logging library.

**Test.** `ArchiveTest.readOfAFileThatAnImportHasReplacedLogsNoDamage` failed without the fix.
