# Raising archive_first_height did not give up a lost object

**Found by.** An independent test of the procedure that [hidden-objects-false-pruned](hidden-objects-false-pruned.md) added.

**Symptom.** The positions stayed `UNAVAILABLE`, and the failing metric stayed 1.

**Cause.** The local index still listed the blocks. Only a rebuilt directory had been tested.

**Fix.** Below that setting, the index of a missing or damaged object is deleted. Its release record stays, so an object that returns is indexed again.

**Tests.** `ObjectFailureTest.settingGivesUpOnlyTheLostObjectsBelowIt`.

**Cost.** Below the setting, a store that hides objects causes `PRUNED`.
