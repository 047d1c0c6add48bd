# Revoking the only issuer of client certificates excluded nobody

**Found by** an independent test, by reading.

**Cause.** Revoked issuers were removed before the check for an empty file. So the new file counted as invalid, and the old one stayed in force.

**Fix.** Such a file is valid, and refuses every caller with that reason.

**Cost.** None.

**Test.** `ClientAuthoritiesTest.revocationOfTheOnlyIssuerExcludesEveryCaller` failed without the fix.
