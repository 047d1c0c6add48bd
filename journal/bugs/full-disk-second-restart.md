# On a filled disk, the second restart failed for ever

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** After another program had filled the disk, one restart worked. Every later one exited with "No space left on device",
so lowering `retention_bytes` had no effect.

**Cause.** The first restart sealed a segment whose index exceeded the 1 MiB of the start reserve. The second had to write that index
before it opened the store. The failed temporary file also kept the freed bytes, and the reserve itself was never synced.

**Fix.** An index that would take over half of the free space stays in memory. A temporary file that finds no space is deleted.
The reserve is synced.

**Rejected.** A larger reserve: no size covers every number of missing indexes, and another program can take it first.

**Test.** `StoreCrashTest.startsRepeatedlyOnADiskWithoutSpaceForAnIndex`, which failed without the fix.

**A second tester** (a model) showed the same stop with a damaged index of a block file, which the first version left out.
`startsOnADiskWithoutSpaceForTheDamagedIndexOfABlockFile` failed until it covered those too.

**Cost.** Up to 64 MiB of heap on a full disk, and one scan of each such segment in a later process.
