# A removed member's archive never got its last blocks

**Found by.** An independent test.

**Symptom.** The archive ended at the last multiple of 100 and lacked up to 240 of the member's own payments, although `/maintenancez` permitted the wipe.

**Cause.** The newest file was published only when it was complete, and a removed validator gets no further block.

**Fix.** The file is also published once the certified height has not changed for 10 s. That covers a revoked observer and an abandoned cluster too. A removed validator permits its wipe only after that.

Offline tools took every published file as proof that the chain had passed it, so a file `H.end` now names the real end. Putting that into the file's seal was rejected: the same blocks would then have two contents, which
the name of a partial object does not distinguish. The unfinished file is not uploaded, and counts as lag.

**Tests.** `ArchiveTest.archivesTheLastBlocksOfAChainThatHasEnded` and `EpochBoundaryTest.retiredValidatorMayBeWipedOnlyOnceItsArchiveIsComplete`.

**Cost.** After a pause of 10 s, one block file is written twice.
