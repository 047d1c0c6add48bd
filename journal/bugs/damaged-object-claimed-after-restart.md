# A restart claimed a damaged object again

**Found by** a developer (a model), as a remainder of [object-verification](../object-verification.md).

**How it showed.** After a restart, the blocks of an object that had failed its check counted for `/maintenancez` until the scrub's next pass.

**Cause.** The damage was known only in memory, and the bucket still listed the object.

**Fix.** A failed check publishes `N.damaged` in the archive directory. Only reading the object back deletes that mark.

**What cannot be fixed.** Until a validator has listed or read an object, a bucket that has lost it gives the same inputs as one that has not. Claiming only what was just read would take a whole pass per claim, during which the
first objects could be lost again. So that delay is now among the limits. A directory has it too.

**Cost.** One synced file per damaged object.

**Test.** `ObjectFailureTest.claimsNoDamagedObjectAfterARestart` failed without the fix.

**Correction.** That test also failed with the first fix: `FileListing.listSubdirectory` dropped the marks, so no start saw them. It now lists them, and the test passes.

**The first commit did not work,** and was pushed with this test failing: a compilation error had ended the test run, which its author (a model) overlooked. The directory's listing omitted the marks. `9b8d4a68` corrects that.

## Later: a full volume lost the mark

**Found by** an independent test, by reading. A failed write of the mark was never repeated, so the next process claimed the object again.

**Fix.** Each step of the transfers ends by writing the missing marks. A restart while the volume is still full forgets the damage until the scrub returns to that object.

**Test.** `ObjectFailureTest.claimsNoObjectThatWasDamagedBesideAFullVolumeAfterARestart` failed without the fix.
