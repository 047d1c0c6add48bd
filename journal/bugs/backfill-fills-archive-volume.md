# Backfill filled the volume in front of an object store

**Found by** an independent test.

**How it showed.** A validator got an archive with `archive_url` while its peers held 500 MB of history, on a volume of 250 MB and with a store that took 1.5 MB/s. The volume was full for 70 s, during which new blocks and retention waited.

**Cause.** Only the requests for lost objects waited for the store. All other old blocks arrived as fast as the peers sent them.

**Fix.** While there is a backlog, peers are asked only to complete or repair files that are already on the volume. A backlog is 32 complete files that retention has passed, or fewer if they take as much space as remains above
`min_free_disk_bytes`. So about half of the margin stays for an outage, less the files that were already begun. Every file of a backlog can leave without a further block, so the pause cannot deadlock. There is none before protocol version 4, when no file may leave.

| Rejected without building | Reason |
|---|---|
| Only the count of 32 | 32 files of the test take 500 MB |
| Only a limit on free space | Backfill would take the whole margin for outages, and incomplete files could hold the volume below the limit for ever |

**Cost.** During an outage of the store, backfill pauses, so peers without an archive may prune blocks that it would have fetched. Each maintenance step reads the sizes of up to 31 waiting files.

**Test.** `ObjectFailureTest.backfillWaitsWhileFilesCannotLeave` failed without the fix, with all 51 files on the volume. `repairsALocalFileWhileFilesCannotLeave` guards the exception.
In the rerun of the independent test, the archive never failed, and the least free space was 45 MiB.

**Second find.** A further independent test showed that an empty data directory bypassed the pause, with 90 of 90 files waiting: it requests the same heights, and its blocks reach the archive. The pause now covers its requests too,
so it is not refilled during a backlog either. `backfillOfAnEmptyDataDirectoryWaitsWhileFilesCannotLeave` failed without that, with 45 files. Files count as a backlog only once retention has passed them, so the data directory's excess of up to four segments comes on top. In the rerun, 56 of 90 files waited, and 34 at a validator with an intact data directory.
