# One unreadable object stopped the offline commands

**Found by** an independent test, after [offline-outage-passes-for-damage](offline-outage-passes-for-damage.md).

**How it showed.** After one bit had flipped on the store's disk, `audit verify` checked no block and `import-archive` imported no file, and both reported an outage. If the store served the damaged object, each of its blocks downloaded it again.

**Cause.** Offline readers could not tell one failing object from an outage, and any failure to read one file's table ended the search for the stored heights. That included a served object with a damaged frame table.

**Fix.** They confirm a failed read against other listed objects, as a validator does. A damaged object counts as a file whose blocks are all listed, and whose reads fail with its key. A command remembers each damaged table and frame.

**Cost.** About 33 requests per unreadable range, and three more pairs before an outage is reported.

**Test.** `ObjectStorageTest.failedObjectAffectsOnlyItsFileOffline` failed without the fix in its three cases of a block file.
In the rerun of the independent test, the audit reported that file's 100 blocks in 7 s, and the import added the other nine files.
