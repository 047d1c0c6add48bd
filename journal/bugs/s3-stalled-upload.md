# An HTTPS upload ignored its timeout

**Found by.** An independent test, and a review of the JDK's source.

**Symptom.** When the store stopped reading one PUT, no further request was sent, and nothing was logged.

**Cause.** The SDK's timeout closes the socket, and `SSLSocket.close` waits for the blocked writer in order to send close_notify.

**Fix.** TLS sockets have `SO_LINGER` 0, with which the JDK shuts the output down instead. A stalled step is logged, and withdraws the claim to released blocks.

**Tests.** `S3ObjectStoreTest.uploadOverTlsEndsAtItsTimeout`.

**Cost.** A TLS connection ends with a reset.
