# The live shares had no permission check

**Found by.** An independent tester (a model) of reconfiguration, on real processes.

**How it showed.** A validator voted with world-readable files in `keys/epochs/`.

**Cause.** Only the four configured key files were checked.

**Fix.** The start also checks the shares, dealings, seeds and replacement keys in the epoch key directory.

**Test.** `ValidatorConfigTest.refusesAnEpochSecretThatOthersCanRead`, which failed without the fix. The reproduction passes.

**Cost.** A validator with such files refuses to start until `chmod 600`.
