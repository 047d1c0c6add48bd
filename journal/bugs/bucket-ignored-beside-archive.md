# Offline tools ignored a bucket beside an archive

**Found by.** An independent test.

**Symptom.** `export` and `audit verify` of an old copy and a bucket exited with 0 on half of the order.

**Cause.** `LogReader` added the bucket only if no directory was an archive.

**Fix.** The bucket is always a further archive, and an empty one is refused. A related lead: the bucket alone passed for complete although its newest objects were missing. The release records in the same file's `archive_directory` now tell how far it must reach.

**Tests.** `ObjectStorageTest.offlineReaderReadsTheStoreBesideAnOlderArchive` and `offlineReaderExpectsTheReleasedObjects`.

**Cost.** The bucket is listed even if the directories are complete.
