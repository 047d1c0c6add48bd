# A removed token kept paying while callers held every file descriptor

**Found by:** an independent test.

**How it showed:** With a limit of 4,096 open files and 4,200 connections, the gateway could not read its token file, and answered no probe.

**Cause:** Only the validator derived its connection limit from the descriptor limit.

**Fix:** The HTTP gateway keeps 1,024 descriptors from its callers, and the reader 3,072, but at most half of the limit. The log says when that lowers the number of connections.

**Test:** `ListenOptionsTest` covers the limit, which did not exist before.

**Cost:** None.

**Later.** With the limit reverted, that test fails, and so does `checks/gateway/start_without_cluster.py`: callers then held all 800 descriptors, instead of 542.
