# N7: `tls_identity_file` is ignored after a key replacement

**Found by.** An independent test, which followed the manual.

**How it showed.** After a replacement of the validator key, "Rotating the TLS key" had no effect: each start served another certificate.

**Cause.** The validator generated its TLS key whenever it had a replacement key, because the configured one may be stolen with the old key. `generate-tls` signed only with the configured key.

**Fix.** `generate-tls` and the validator select the endorsing keys with one function. The validator uses the file if all of them have endorsed it, and otherwise logs why it does not. A file from before the replacement stays unused.

**Test.** `OwnCertificateTest`.
