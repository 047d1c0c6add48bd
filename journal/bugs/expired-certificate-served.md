# The HTTP gateway served an expired certificate after its renewal

**Found by** an independent tester (a model), on real processes.

**How it showed.** The certificate file was replaced before its expiry. Verifying callers then failed for all 65 s observed, while `/readyz` gave 200
to a probe that does not verify. A start with an expired certificate succeeded too.

**Cause.** The files were read once, and the handshake that checks them trusts any certificate.

**Fix.** The files are read every second, and valid new content is served to new connections. Invalid content is logged once and ignored, because a
renewal replaces two files. An expired certificate fails the start, and ends a running process.

| Option at the expiry | Result |
|---|---|
| A log line | Payments stop |
| `/readyz` fails | The instance keeps the journal, so a standby with a valid certificate stays a standby |
| Exit (chosen) | That standby takes the journal, and the supervisor reports the failure |

A file watcher was not used: it misses the exchange of a parent's symbolic link, by which Kubernetes updates a secret. Only the first certificate's
expiry counts, because clients ignore an expired cross-signed root in a chain.

**Test.** `ServerCertificateTest`.
