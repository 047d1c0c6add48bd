# A validator could not go back to 0.2.0 with an empty disk after an epoch change

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**How it showed.** An upgraded validator entered an epoch. With its data directory deleted, as the manual asks, release 0.2.0 exited with
`MalformedException: trailingBytes=4`.

**Cause.** [An earlier fix](damaged-entered-epoch.md) appended a checksum to `keys/epochs/entered-epoch`. It took that for one more storage format,
but the key directory survives the disk.

**Fix.** The file has its released format, and the checksum has its own file. A mismatch is repaired as damage, also after a crash between the two writes, or
after 0.2.0 has entered an epoch.

**Tests.** `EpochFailureTest.storesTheEnteredEpochInTheFormatOfTheEarlierRelease` failed without the fix. `repairsAMismatchOfTheEnteredEpochAndItsChecksum`
covers both mismatches. `enteredEpochWithoutAChecksumStillCounts` now also removes the checksum's file.

**A regression.** An independent tester (a model) of this fix found that a stale checksum stopped the start while the key directory was full. A failed repair is now
ignored if the stored epoch is the right one. `votesWithAStaleChecksumThatItCannotRepair` failed without that.

**Cost.** One more synced file per epoch.
