# The HTTP gateway started with a wrong TLS key, or replaced a new token

**Found by.** An independent tester (a model), by reading.

**How it showed.** By reading: with a key of another certificate every handshake fails, and of two first starts one keeps a token that is no
longer in the file.

**Cause.** Nothing compared the key with the certificate, and the token's rename replaced an existing file.

**Fix.** The start runs one handshake in memory. The token gets its name by a hard link, which replaces nothing.

**Test.** `GatewayServerTest.rejectsAKeyThatDoesNotMatchItsCertificate` and `secondOfTwoConcurrentFirstStartsKeepsTheToken`.

**Cost.** A first start needs a file system with hard links.
