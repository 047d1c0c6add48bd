# A detachment left a subdirectory in the mount point

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** The archive volume was detached during a write, and the mount point then held `00000000/`.

**Cause:** The marker was checked once per step, and a rename created its target directory in whatever was there.

**Fix:** `MountedDisk` checks the marker before and after it opens a file, and deletes a file that it has created in the wrong
directory. A rename without its source removes the empty subdirectory. A directory descriptor would avoid the race altogether, but
the JDK cannot create a directory relative to one.

**Test:** `ArchiveMountTest.leavesTheMountPointEmptyAfterADetachmentAtAnyChange`, of which four cases failed without the fix. The
reproduction passes.

**Cost:** Two more opens per archive file written.
