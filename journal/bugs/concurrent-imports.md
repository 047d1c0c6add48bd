# Two imports into one archive destroyed intact blocks

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** With two overlapping runs of `import-archive`, 99 intact blocks left the archive, and one run exited with 0.

**Cause.** Both opened the same temporary file. One published it, and the other then truncated the published file. Nothing ordered an
import against the validator's own merge either, so each could replace a file that the other had just extended.

**Fix.** Whoever reads and replaces a block file of the archive holds that file's lock, a byte of `file-locks`. An import that meets
a lock fails and names the cause. The validator tries again in a later step.

**Rejected.** One lock for a whole import would stop archiving, and so retention, for hours.

**Tests.** `OfflineArchiveTest.importRefusesAFileThatAnotherImportIsReplacing` and `validatorPublishesNoFileThatAnImportIsReplacing`.
Both failed without the fix.

**Cost.** One lock per archived file.
