# The HTTP services accepted a revoked client certificate

**Found by** a review of the documented limits. The only way to exclude one certificate was to replace its issuer.

**Cause.** No revocation list was read.

**Fix.** The file of `--tls-client-ca` may hold PEM revocation lists, which apply within a second, also to open connections. The operator vouches for the file, so neither a list's signature nor
its dates are checked: the JDK's own revocation check would refuse every caller once a list is outdated, and every caller whose issuer has none. Nothing is downloaded.

An independent test found that the first version ignored a truncated list, and kept a revoked intermediate of the file as a trust anchor. The former now makes the file invalid, and the latter is dropped.

**Test.** `check_revocation` in `checks/security/http_credentials.py`.
