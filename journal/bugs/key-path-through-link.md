# A symbolic link put key files or the archive into the data directory

**Found by.** An independent tester (a model) of the operator's tools, by reading.

**How it showed.** In a test, `keys/epochs` as a link into `data/` was accepted, so replacing the data would have lost the shares.

**Cause.** The check compared the paths as written.

**Fix.** It also compares them with their links resolved. Resolving the archive's path would block the start on a hung volume, so
`ArchiveDisk` does that when the archive is locked: on the archive's own thread at each mount. `init-archive` and `import-archive`
check it first, because neither locks an existing archive; a second tester noticed that.

**Test.** `ValidatorConfigTest.refusesAKeyDirectoryThatALinkPutsIntoTheDataDirectory` and
`locksNoArchiveThatALinkPutsIntoTheDataDirectory`, and
`InitArchiveTest.refusesAnExistingArchiveThatALinkPutsIntoTheDataDirectory`, which failed without the fix.

**Cost.** With such a key path the validator no longer starts. Such an archive counts as failing, so retention waits, and its
blocks are not served until it is moved.
