# K16: the genesis shares stay on disk

**Found by.** An independent test, which read the documented limits.

**How it showed.** After a resharing, `beacon-share.key` and `checkpoint-share.key` stayed until each operator deleted them. A quorum of them forges receipts for ever ([k27-old-shares.md](k27-old-shares.md)).

**Cause.** Erasure covered only `keys/epochs/`.

**Fix.** The validator deletes both files and destroys their wrapping keys when it erases other old shares, that is after a durable checkpoint of the new epoch, and at every later start.
It does so only if that epoch lists neither share's public key from the genesis file. The condition does not depend on which files are present, so an epoch that keeps its shares never loses them.

**Cost.** A validator that loses `keys/epochs/` after a resharing always needs `epochs.json`, as it did after the documented manual erasure.

**Remaining.** Read-only files get a warning. `ceremony/encryption.key`, backups and a standby's copies are outside the validator's configuration.

**Test.** `ValidatorSecretsTest.erasesTheGenesisSharesOnlyInAnEpochWithOtherShares`, `checks/security/hsm.py`, `checks/upgrade/upgrade.py`.
