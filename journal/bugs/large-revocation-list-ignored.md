# A revocation list above 1 MiB left the revoked caller paying

**Found by** an independent test.

**How it showed.** A list of 16,000 certificates in the file of `--tls-client-ca` was ignored with one warning, and the next start failed.

**Cause.** The file had an undocumented limit of 1 MiB, because it was read every second.

**Fix.** The limit is 16 MiB, about 230,000 certificates, and the manual states it. The file is read only after its attributes have changed. A TLS session no longer retains the lists that it was checked against.

**Cost.** A file above the new limit is still logged and ignored, like any invalid file. Refusing all callers instead would let one bad write stop every payment.

**Test.** `ClientAuthoritiesTest.revocationListOfSeveralMegabytesExcludesItsCaller` failed without the fix.
