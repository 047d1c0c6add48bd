# Block files without indexes counted as deleted

**Found by.** An independent test.

**Symptom.** While the only archive rebuilt its indexes, readers got `PRUNED` for payments that it held.

**Cause.** A start lists block files by their indexes, and finds the others in the background. A height that no peer supplied counted as lost before that search had reached it, also if its file was unreadable.

**Fix.** A height is abandoned only after the search has shown that it has no file, or has indexed that file. That holds for the archive, also below `archive_first_height`, and for the block files of the data directory.

The first attempt searched new heights only once they were unobtainable, which delayed a true `PRUNED` by a step and failed `ArchiveTest`.

**Tests.** `MissingIndexTest`.

**Cost.** One listing when a gap appears.
