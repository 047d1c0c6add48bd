# Whoever impersonated the database could have payments signed

**Found by** a comparison with the driver's documentation.

**Cause.** The driver's default, `sslmode=prefer`, checks no certificate and permits plaintext. The gateway signs the pending rows that it loads, and their checksum has no key.

**Fix.** The default is `sslmode=verify-full` unless the host is `localhost`, `[::1]` or in 127.0.0.0/8. The host is the one that the driver parses, because a parameter can replace it.

**Not built: a MAC of each pending row.** Journals and backups of formats 1 to 3 must open whole, and have no MAC, so an impersonator would present one of those. It would not hide unsealed payloads either.

**Test.** `PostgresUrlTest.otherHostThanLoopbackNeedsACertificateUnlessTheUrlHasAnSslMode`. **Cost.** A remote database needs a certificate, or an explicit `sslmode`.
