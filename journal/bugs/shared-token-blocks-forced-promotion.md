# With a shared token, `promote --force` fails after a reconfiguration

**Found by.** An independent test.

**How it showed.** The first site destroyed the wrapping key of the old shares, and the standby's copy of them then prevented its promotion.

**Cause.** Every secret that could not be unwrapped was an error, so that a needed one would never count as missing and be erased.

**Fix.** It counts as missing if the epoch proofs show that it is obsolete: its attempt has ended, and it is no copy of the newest epoch's shares. The same holds for replaced genesis shares.

**Remaining.** A file that no known proof shows to be obsolete is still an error, which says when to delete it: in a restored backup without a newer `epochs.json`, or in a copy made during an attempt that was then cancelled.

**Test.** `ValidatorSecretsTest.startsWithoutTheWrappingKeyOnlyOfAnObsoleteSecret`, `checks/security/hsm.py`. That check used to expect the refusal. It now expects it of the whole backup, which knows no later epoch.

## Later: a cancelled change stopped the first site

**Found by** an independent test, on real processes. The promoted standby destroyed the keys of a cancelled attempt, and the first site then exited at every start.

**Fix.** Only the newest epoch's shares and the replacement keys must be readable. A cancellation leaves no proof, and a running attempt replaces a missing secret, as it does at a standby.

**Cost.** If the token has lost the key of a running attempt, the validator deals anew. If that attempt has completed meanwhile, it follows without shares, instead of exiting.

**Test.** `ValidatorSecretsTest.startsWithoutTheWrappingKeysOfAnAttemptThatHasStartedNoEpoch` failed without the fix.
