# A validator claimed blocks that it refused to read

**Found by** seed 73025644 (`durable_blocks`). No block was lost.

**Cause.** After a failed request, readers of that range fail at once until the next probe, up to 10 s later. Only a block whose own read had failed counted as unreadable. The scrub's request for a file's header had failed, so
the validator still claimed the blocks beside it, and answered `UNAVAILABLE` for them although the store had recovered.

**Fix.** A released file is not claimed while a range of its object has failed. Forgetting the failure sooner was rejected: an object whose requests hang would then block the archive's other readers more often.

**Cost.** Peers fetch that file's blocks elsewhere for up to 10 s.

**Test.** `ObjectFailureTest.claimsNoBlockOfAnObjectWhoseRequestHasJustFailed`.
