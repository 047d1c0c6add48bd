# A certificate that was not yet valid replaced the valid one

**Found by** an independent test. After a renewal whose validity began the next day, every new connection failed.

**Cause.** Only the certificate's expiry was checked.

**Fix.** Such a file is invalid until its validity begins. The service reads it every second, and adopts it then.

**Test.** `ServerCertificateTest.refusesACertificateThatIsNotYetValid`.

**Left.** An expired intermediate is still served, because a chain may deliberately hold an expired cross-signature that callers ignore.
