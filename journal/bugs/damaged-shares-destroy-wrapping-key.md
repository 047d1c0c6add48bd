# A damaged file of shares cost its wrapping key

**Found by** an independent test, on real processes.

**How it showed.** The file of the current shares was zeroed. After one start, the validator exited on an intact backup: the token lacked the wrapping key.

**Cause.** The file passed for plaintext that held no current shares. So it was erased as obsolete, and the key of its group with it.

**Fix.** While a member lacks its current shares, no undecodable file of shares is erased, and no key of a lost file is destroyed. Both happen once the shares are restored or renewed.

**Cost.** Until then, the key of a damaged older file stays too.

**Test.** `ValidatorSecretsTest.keepsTheWrappingKeyOfADamagedFileWhileTheCurrentSharesAreMissing` failed without the fix.
