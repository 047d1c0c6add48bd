# A token file with 16 tokens was ignored

**Found by** an independent test. The listed tokens got 401, and one that the same edit had removed still paid.

**Cause.** The file could have only 1,024 bytes, which the manual did not say.

**Fix.** It may have 1 MiB. Tokens are looked up by their SHA-256 digest, so a request's cost does not grow with the file.

**Test.** `BearerTokenTest.followsAFileWithOneTokenForEachOfManyCallers`.
