# Each start without a cache left a waiting JVM

**Found by:** an independent test.

**How it showed:** While another training held the cache directory's lock, four starts left four JVMs of 90 MB.

**Cause:** The launcher's background command waited for the lock like an operator's.

**Fix:** It exits if the lock is taken, so at most one runs for each cache directory.

**Test:** `AotCacheWriterTest`.

**Cost:** If the other training was for another build, this build gets its cache one start later.
