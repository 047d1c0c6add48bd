# A running and a waiting submit stalled after a restart

**Replaced** in protocol version 4 by [request digests](../client-request-digests.md).

**Found by.** A model that tested the first fix of [K5](k5-one-position.md).

**Symptom.** After exactly a quorum had restarted, two `submit` processes with one key printed nothing for over 80 s.

**Cause.** By reading: a receipt needed grants from a quorum, which then means from every running validator. A restart forgets the grants, so the
waiting process could take some. A process that waited for a confirmation neither gave up its own grants nor failed before its timeout of 120 s.

**Fix.** A validator assigns entries with or without a grant. If two claims have split a quorum's assignments of one entry, both fail 8 s after
that quorum has answered, and name the line.

**Test.** `GatewayClaimTest.confirmsItsEntryWithoutAnyGrant` and `failsBeforeItsTimeoutIfTwoClaimsHaveSplitExactlyAQuorum`.

**Cost.** With exactly a quorum in reach, one liar among them ends a `submit` after 8 s, where it stalled it before.
