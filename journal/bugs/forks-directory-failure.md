# One unreadable directory hid the other sources

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed:** `forks list` and `forks export` printed no proof if one `--data-dir` was an empty mount point. By reading,
`audit compare` printed nothing either, and a path with a colon could not be given.

**Cause:** All directories were opened before the loop that handles a failed source.

**Fix:** A directory is opened at its first use, and its errors are those of one source. An argument that names an existing
directory is not split.

**Test:** `OfflineArchiveTest.readsTheOtherSourcesBesideAnUnreadableDirectory`, which failed without the fix.

**Cost:** None.
