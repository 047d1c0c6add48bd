# The last file of a chain that had ended never reached the bucket

**Found by** an independent test, by reading. It was a remainder of [removed-member-archive-incomplete](removed-member-archive-incomplete.md).

**How it showed.** A removed member's bucket lacked up to 99 blocks, and `nauset_object_store_lag_files` stayed 1.

**Cause.** An upload waited for every height of its file, also for those above the chain's end.

**Fix.** After 5 minutes without a new block, the unfinished file is uploaded as a partial object. Its end mark goes first, so that an audit or an import of the bucket expects no later block.
Uploading it after 10 s, when it is published, was rejected: nothing deletes objects, and every pause would add two.

**Cost.** Two objects per pause of over 5 minutes. An archive that is rebuilt from the bucket does not get the mark back, so its audit reports the rest of that file as missing (by reading).

**Test.** `ObjectFailureTest.uploadsTheLastBlocksOfAChainThatHasEnded` failed without the fix.

## Later: a rebuilt archive gets the mark back

**Fix.** The probe lists the bucket's end marks anyway. Before a partial object that ends at one is restored, the mark is written, unless the archive has later blocks. A new mark now deletes only lower ones, because two threads write them.

**Test.** `rebuiltArchiveOfAChainThatHasEndedExpectsNoLaterBlock` was an expected failure.

## Later: the wipe did not wait for that upload

**Found by** an independent test, on real processes. A removed validator permitted its wipe within seconds, and its bucket ended at height 99 of 191.

**Fix.** A removed validator's `/maintenancez` also waits until each local file has its object. An earlier upload was not built, because the store does not know of the removal.

**Cost.** With `archive_url`, that takes 5 minutes after a removal, and lasts while the store fails.

**Test.** `lastBlocksOfAChainCountAsUnarchivedUntilTheyAreUploaded` failed without the fix.

## Later: that wait never ended beside a gap

**Found by** an independent test of that fix. A removed validator neither fetches a lacking block nor marks it as unobtainable, so a file with a gap waited for ever.

**Fix.** After 5 minutes without a new block, an upload waits only for the blocks that the data directory has.

**Cost.** A pause of that length during a backfill can add two partial objects per gap.

**Test.** `uploadsTheLastBlocksBelowAGapThatStays` failed without the fix.
