# Peers claimed the blocks of a lost bucket

**Found by.** An independent test.

**Symptom.** 45 s after two members had lost their store, `/maintenancez` let the last holder wipe its disk, and a confirmed payment was lost.

**Cause.** A released height counted as stored until a read of that very height had failed.

**Fix.** It counts only while the store passes its probe and lists the object, and no check of it has failed ([object-verification](../object-verification.md)). That also covers an empty bucket and a removed `archive_url`.

**Tests.** `ObjectFailureTest.claimsNoBlockOfALostStoreThatNobodyReads` and `claimsNoReleasedBlockBeforeAListing`.

**Cost.** One listing of a subdirectory and a one-byte read every 10 s. After a start, old heights are claimed only as their subdirectories are listed.
