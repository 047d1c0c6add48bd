# A gateway that resumes from a memory snapshot can pay a key twice (open)

**Found by** a review of the documented limits.

**How it shows.** The snapshot holds the process and its journal, and both clocks continue where they stopped. The original has paid key A under number 5. The copy shares its session, gives 5 to
key B and 6 to the retry of A, and signs both before a receipt of the original arrives. The ledger skips 5, and orders 6.

**No gateway with two open numbers can prevent it.** Give the copy the inputs of a run without a snapshot in which it signs number 6 while 5 is not final. A network may delay every receipt, and a lying validator may withhold
the original's envelope until the copy has signed, so no query distinguishes the two runs. The original may have got the same keys in the other order. The ledger then accepts its 5 and the copy's 6, both for A.

| Attempt | Result |
|---|---|
| Sign a number only when all lower ones are final | Passes the test, and is safe: both processes then agree on every lower entry. It allows one payment per receipt latency, against a promise of 20,000 per second. `max_in_flight_instructions = 1` has this effect |
| Confirm the gateway's next ordinal with a quorum before each signature | By the argument above it misses a withheld envelope, and it adds a round trip to every payment. Not built |
| Open a new session after each reconnection | A lying validator can keep a connection, and every failover would cost a session. Not built |
| Let the ledger reject a key digest among a session's recent entries | The only complete fix that keeps the rate. It needs a new protocol version, and up to a sequence window of digests per gateway in the ledger and its snapshots. Not built |

A PostgreSQL journal outside the snapshot excludes the case, because the copy's next commit finds another generation.

**Test.** `GatewayStateMachineTest.resumedSnapshotWhoseClocksContinueSignsNoPaidKeyUnderAnOpenNumber` is expected to fail.
