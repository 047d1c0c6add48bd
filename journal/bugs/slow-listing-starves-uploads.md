# A slow listing of the bucket starved the uploads

**Found by** an independent test. Release 0.4.0 does not have this bug.

**How it showed.** With one full subdirectory and 500 ms per page, `nauset_object_store_lag_files` rose to 26 in 140 s without any warning. The archive's volume, and then the data disk, would fill.

**Cause.** The [periodic listing](../object-verification.md) ran on the transfer executor. Once it took 10 s, every step listed, and then moved one file. From 30 s on, the store also counted as stalled.

**Fix.** A subdirectory is listed on a thread of its own, and the transfer executor applies the result. That result says nothing about files that were uploaded or read meanwhile.

| Rejected without building | Reason |
|---|---|
| Start the interval after the listing, and scale it by its duration | Transfers still pause for a whole listing, and one of 30 s still counts as a stall |
| One page between two transfers | A slow page still delays every transfer, and each store would need a paging interface |

**Cost.** One thread. Each listing ends at the next maintenance tick, so a start takes up to 100 ms longer per million archived blocks to claim them all.

**Test.** `ObjectFailureTest.transfersContinueDuringASlowListing` failed without the fix, with 11 waiting files.

**Correction.** That test also failed with the fix, because its chain stopped inside a file, which [counts as lag](removed-member-archive-incomplete.md). Its chain now stops at a file's end, and it still fails with 11 files if the listing runs inline.

## Later: a listing that did not end went unnoticed

**Found by** an independent test, by reading. On its own thread it no longer counted as a stall, so the validator kept claiming objects whose deletion no listing would show, and reported nothing.

**Fix.** After 5 minutes, the listing is the store's problem, and no released block is claimed until it ends. Transfers continue.

**Test.** `ObjectFailureTest.claimsNoReleasedBlockWhileAListingDoesNotEnd` failed without the fix.
