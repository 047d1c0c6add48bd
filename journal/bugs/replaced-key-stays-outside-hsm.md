# After a key replacement, the move into an HSM protects the wrong key

**Found by.** An independent test.

**How it showed.** A validator that had replaced its key followed `docs/hsm.md`. The HSM then held only the retired key, and the validator signed with the HSM disconnected. `key import` could not read the current key.

**Cause.** A replacement key is a raw seed in `keys/epochs/`. With `key_uri` it was only wrapped, and `EpochSecrets.findValidatorKey` fell back to it.

**Fix.** With `key_uri`, a start imports every stored seed into the token, has the copy sign once, and replaces the file with a reference, as for a key that was generated there. If the HSM refuses the import, the start fails and names the file.
`key import` reads a replacement key's file, for an operator who has deleted `validator.key`. A key that was found once stays known during an outage, so that the validator still enters the next epoch.

**Cost.** Retired replacement keys enter the token too. The log names each label.

**Test.** `ValidatorSecretsTest.movesAReplacementKeyIntoTheHsmAndFindsItDuringAnOutage`, `KeyFilesTest`.
