# Retired validators denied later enrolments, and a revoked reader waited for ever

**Found by.** Models that read the code; neither was shown on processes.

**Symptom.** A client with an old committee could get a conclusive `NOT_ENROLLED` from retired validators. A revoked reader with
tokens for replaced keys got `UNAVAILABLE`, and no proofs.

**Cause.** The validator checked the enrolment before its own role, and the token's key before the revocation.

**Fix.** A joining or retired validator answers an unknown key with `UNAVAILABLE`, and a revoked reader gets `REVOKED` also with
such a token.

**Test.** `EpochAccessTest.retiredValidatorDeniesNoEnrolment` and `revokedReaderLearnsOfItsRevocationAfterAKeyChange`.

**Cost.** None.
