# One flipped bit in `entered-epoch` ended a validator's voting for good

**Found by** an independent tester (a model) of the storage and epoch fixes, on real processes.

**Symptom.** With the value raised from 2 to 258, the validator observed for ever, named a false cause, and no refresh reinstated it. An empty
file stopped every start, and a zeroed one removed the guard against signing in an old epoch. A dealer also used an empty or zeroed seed.

**Cause.** Neither file was checked.

**Fix.** The epoch has a checksum. A damaged one is replaced by the newest epoch with a stored proof, which is never lower, because the proof is stored
first. A seed of the wrong length or of zeros is replaced; recipients of the earlier dealing then treat the dealer like one that lost the file.

**Remains.** A file that release 0.2.0 wrote has no checksum until the next change.

**Tests.** `EpochFailureTest.validatorWithADamagedEnteredEpochVotesAgain` and `dealerReplacesAnEmptyOrZeroedSeed`, which failed without the fix.
`enteredEpochWithoutAChecksumStillCounts` covers the earlier format.

**Cost.** None. The checksum was first in the same file, which [release 0.2.0 could not read](downgrade-after-change.md).
