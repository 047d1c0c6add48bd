# Offline commands took a bucket's outage for damage

**Found by:** an independent test.

**How it showed:** After 10 s of status 503, `audit verify` reported 1,397 intact blocks as invalid, and `import-archive` rejected 1,394 as damaged. Also, an `export` of one entry read every file's index first.

**Cause:** Every failed read counted as a verdict on its block. The export computed all stored heights at its start.

**Fix:** A failure of the store is an `ObjectStoreOutageException`, with which both commands stop and name the cause; both can be continued. An export with `--to` reads only the tables of its range. Without it, or with a time, it still reads all of them.

**Test:** `ObjectStorageTest.outageOfTheStoreIsNoDamageOffline` and `offlineReaderOfARangeReadsNoOtherFilesTable`.

**Cost:** None.
