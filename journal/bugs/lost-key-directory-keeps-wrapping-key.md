# After a lost key directory, old share backups stay usable

**Found by.** An independent test.

**How it showed.** A validator with an HSM lost `keys/epochs/`, and got new shares by a refresh. The backup of its old shares still unwrapped.

**Cause.** A wrapping key was destroyed only with its last file.

**Fix.** Each erasure also lists the token's keys, and destroys this validator's keys that wrap no file, up to the epoch of its oldest file with current shares. A removed validator destroys all of them.

**Rejected.** Destroying every unused key up to the current epoch. A validator that has lost its shares would destroy the key of its own backup, or of its standby's copy.

**Cost.** One listing of the token's AES keys at each start and epoch.

**Test.** `ValidatorSecretsTest.destroysTheWrappingKeysOfLostFilesOnceItHoldsLaterShares`, `Pkcs11HsmTest.listsTheWrappingKeysOfOneScope`.
