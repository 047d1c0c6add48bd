# K20: a validator did not start without the shares and the key that a change had replaced

**Found by.** An independent tester (a model) of reconfiguration, on real processes; the replaced key was known from user trials.

**How it showed.** After the documented erasure and the loss of `keys/epochs/`, the start asked for `keys/beacon-share.key`, even
with `epochs.json`. Every start needed the revoked `keys/validator.key`.

**Cause.** The genesis shares were required whenever the epoch key directory was empty. The configured key was always read.

**Fix.** The shares are not required if `epochs.json` proves a resharing, and the error names that remedy. Without
`validator.key`, the validator uses the stored key that its newest epoch lists, and generates its TLS identity.

**Test.** `ValidatorConfigTest.needsNoGenesisSharesOnceTheEpochFileProvesARefresh` and `needsNoReplacedValidatorKey`. Both failed
without the fix. The reproduction passes.

**Cost.** None.
