# A fence waited for lookups of receipts that it already had

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** a repeated run of the test suite on a busy machine, after one unexplained failure in CI.

**Symptom.** `PostgresGatewayTest.sessionTagRevealsALostSessionThatTheValidatorsConceal` timed out with an instance in `recovering`.

**Cause.** A fence ended only when each of its cancellations had an outcome. If a number's receipt arrived before the journal's thread
cancelled it, the client looked that receipt up again, and the validators of this test deny every lookup. Usually the journal's thread
was faster. One honest validator ends such a lookup, so on a real cluster this cost only time. The failed run has no log; the
cause was found by reading, and a test that forces that order times out at the same place.

**Fix.** The receipt itself closes a fenced number, and a number with a receipt is not cancelled.

**Test.** `StaleJournalContract.fenceEndsWithoutLookingUpTheNumbersWhoseReceiptsItHas`, which failed without the fix.

**Other races in these tests,** found by reading and never seen to fail:

| Race | Change |
|---|---|
| A closed gateway's envelope could reach a slow fake validator after the censorship | The test waits until the validators have no connection |
| PostgreSQL releases a closed connection's lock later, so the next instance could start as a standby | The tests' connections unlock before they close |
| Another process could bind PostgreSQL's port during `initdb` | The server is started again on another port |
| `pendingCount` could still be that of an earlier step | The tests wait for a later reply |

**Cost.** None.
