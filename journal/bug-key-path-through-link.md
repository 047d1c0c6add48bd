# A symbolic link put key files into the data directory

**Found by.** An independent tester (a model) of the operator's tools, by reading.

**How it showed.** In a test, `keys/epochs` as a link into `data/` was accepted, so replacing the data would have lost the shares.

**Cause.** The check compared the paths as written.

**Fix.** It also compares them with their links resolved. The archive's path is still compared as written, because resolving it
would block the start on a hung volume.

**Test.** `ValidatorConfigTest.refusesAKeyDirectoryThatALinkPutsIntoTheDataDirectory`, which failed without the fix.

**Cost.** Such a configuration no longer starts.
