# A gateway that resumes from a memory snapshot can pay a key twice (fixed in protocol version 5, except after pruning)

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

## Later: checked sessions

The ledger rule was built. Its obstacle was the size of the state: a sequence window of digests for each of 9,000 gateways is 9 GB. But a copy can repeat only keys whose receipts it has not read, and a row already records
the gateway's next ordinal at its acceptance. That **read ordinal** now travels in the request digest, so the ledger keeps only the keys in flight. [The protocol](../../docs/protocol.md#sessions) has the rule.

| Option | Result |
|---|---|
| Divide the numbers into lanes by key digest, with one open number per lane | Not built. It needs no ledger rule, so the claim above about two open numbers is wrong. But colliding keys wait for a receipt, and idle lanes need filler entries to move the window |
| Order a reservation with the batch's digest, and sign the batch after its receipt | Not built. Also complete without a ledger rule, and it doubles every latency |
| Check the envelopes' hash chain in the ledger | Not built. It needs ordered envelopes, and a validator that downloads blocks cannot derive the links from entries |
| The read ordinal only in the envelope | Not built. Entries would not show what can be dropped, so every snapshot would have the worst size |
| A budget of keys per member | Not built. The gaps' share, 16,384, would reject a gateway of 20,000 per second at a latency of 0.8 s. Idle gateways would hold theirs for ever |
| Skip a rejected number | Not built. It would be resent for ever, and need a new error and a timeout. A stale entry arrives as a receipt |
| **The read ordinal in the entry, and periods of positions** | Chosen. Positions stand still in an outage, so that makes no instruction stale |

No encoding changes, because clients of 0.4.0 must parse every entry. The request for the check is a prefix of the nonce, and the read ordinal replaces 4 of the content digest's 12 bytes. A nonce then has 32 random bits.
Two instances that draw the same one are covered by the rule itself.

**Measured** in the ledger alone, with 2^20 single instructions from 9,000 gateways with Zipf exponent 1. The times are CPU times on a saturated machine, as the range of three runs.

| Sessions | ns per entry | Snapshot | Its encoding, ms |
|---|---|---|---|
| Unchecked | 213 to 360 | 0.72 MB | 2 to 4 |
| Checked, read after 24,000 entries, or 0.6 s at the standard load | 777 to 1,071 | 1.09 MB | 5 to 10 |
| Checked, read after 3 s | 1,293 to 1,346 | 1.86 MB | 8 to 13 |
| Checked, never read, as liars would | 1,187 to 1,399 | 9.15 MB | 20 to 54 |

So 40,000 durable payments per second cost the consensus thread about 3% of a core. Other gateways' entries are not tracked.

**Other costs.** A durable gateway opens a new session at the activation, which took 0.8 s in the upgrade check, and after an instruction that 2^19 to 2^20 other entries have overtaken. That takes at least 13 s at the standard load, but 1.7 s at 300,000 per second.
A lying member can add 8 bytes to the snapshots for each of its entries among the last 2^20. The Spin model lacks the rule.

**Left.** The copy can answer 404 until it has read a receipt of the original. If all those receipts are pruned, and the copy has numbered at least as many keys, rule G6 attributes them to its own rows, and a retry is paid again. Its journal then equals
that of a gateway that has merely crashed, so closing this would refuse all new keys for a week after any crash with pruned receipts. `GatewayStateMachineTest.resumedSnapshotWhoseClocksContinueAttributesNoPrunedReceiptToItsRows` is expected to fail.

**Tests.** `MemorySnapshotTest` runs two equal production state machines against the production ledger, in 200 random schedules. Version 4 repeats keys, and version 5 none. It replaces the expected failure above, which demanded that the copy
does not sign. `CheckedSessionTest` has the rule, and `SessionOrderingTest.checkedSessionRejectsARepeatedKeyAfterARestartAndAWipe` its snapshots and stored blocks.

## Later: what the copy can know

"Its journal then equals that of a gateway that has merely crashed" is true, but its clocks do not. Both remaining cases had a local fix.

| Case | Fix | Still open |
|---|---|---|
| Pruned receipts | A copy whose clocks continue is behind the block time by the snapshot's age. If that lag has grown by over a minute between two session starts of one process, its numbers account for no pruned entry, and unknown keys get 422. A step of the wall clock now counts too while the next session opens | A snapshot under a minute old; a copy that restarts or retakes its journal before its next session |
| 404 | The quorum that confirms the session must also report no more entries than this instance has numbered. Otherwise the answer is 503 | A copy that has numbered at least as many keys as its original, until the first of their receipts arrives |

A limit on the lag itself would survive a restart. It was rejected, because any gateway with a slow clock would then refuse new keys for a week after a crash with pruned receipts. Waiting with each 404 until the stream has reached
the quorum's ordinal would close the second case, but adds a receipt latency to every 404 of a busy gateway, and a queue of lookups. It was not built. A 404 is not final in any case, and the ledger rejects the retry's second payment.

**Cost.** If a process's clock falls a minute behind, or steps while it opens a later session, and receipts of its previous session are pruned unread, it refuses unknown keys until an archive delivers them or the retention ends.

**Tests.** `GatewayStateMachineTest.resumedSnapshotWhoseClocksAreBehindAttributesNoPrunedReceiptToItsRows` and `resumedSnapshotDeniesNoKeyWhileTheOrderHasMoreEntriesThanItHasNumbered` failed without the fixes. No real snapshot of a machine was resumed.
