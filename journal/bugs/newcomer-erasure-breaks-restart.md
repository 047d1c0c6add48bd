# Deleting `keys/epochs/` under a running validator broke its next start

**Found by.** An independent tester (a model) of the operator's tools, on real processes.

**How it showed.** After the documented erasure at a cancelled newcomer, it joined, and then exited with "has proofs only up to
epoch=1".

**Cause.** The running validator wrote only the next proof, and a start read no file beyond a missing one, not even after an
import.

**Fix.** Storing a proof also restores the missing earlier files, and then reads on. The manual asks to delete only the secrets.

**Test.** `EpochFailureTest.proofsThatWereDeletedUnderARunningValidatorAreStoredAgain`, which failed without the fix.

**Cost.** One directory listing per epoch.
