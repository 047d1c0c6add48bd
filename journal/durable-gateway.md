# The durable gateway

**Partly replaced** by [gateway sessions](gateway-sessions.md): the sections on exactly once and on a stale journal.

## Problem

In a prototype run, a correct gateway and settlement reader needed 162 lines of Java, and a standby with a stale journal still paid twice.

## Exactly once

The cluster orders a sequence number at most once, so it suffices to commit a key's number before signing. One thread commits all waiting
requests in one transaction. A caller gets its outcome before the receipt is committed, because the cluster would deliver it again. That leaves one
sync on the path.

## Fencing

| Option | Result |
|---|---|
| A lease row with an expiry time | Needs clocks, and a takeover after SIGKILL waits for the lease |
| A generation number alone | Safe, but an instance that freezes inside a transaction keeps the row lock, and the standby waits for ever |
| `idle_in_transaction_session_timeout` | Does not cover a client that freezes in the middle of a statement |
| A session's advisory lock; the standby ends a session that has been silent for 5 s | Chosen. The generation check stays, for a pooler that breaks session locks |

## A stale journal

The choice below missed rollbacks, and [reservations](bugs/k2-rollback-in-place.md) and [tags](bugs/k3-equal-payload.md) have replaced it.

The key is not in the order, and wrapping payloads would break readers. So only the payload digest can connect a retry to a lost row.

| Option | Result |
|---|---|
| Refuse to start | Safe, but the operator's only way on is a new journal, which pays the retries twice |
| Match retries to unknown receipts | Not enough: a validator may still hold a lost instruction, which becomes final after its retry got a new number |
| Also cancel every number that the lost journal could have signed, at each start | Complete, but adds 32,768 entries to the order per restart |
| Reserve small ranges, and sign only within the range of a final row | Complete, but adds a round trip to each burst, and some cancellations to each start |
| Cancel them only if the order or the storage shows a copy | Chosen. It took 2.0 s on four validators. A rollback in place with no lost instruction final needs the operator's mark |

Without the storage check, `restoredJournalFencesEnvelopesThatValidatorsWithhold` pays twice. The first version identified an SQLite file by its
inode number, which a restored file may reuse; the lock file's change time now counts too.

A pending row whose number another instance has used is deleted. Sending it under a new number could pay an instruction whose cancellation
was lost, and reporting it as cancelled could hide a payment under another number.

## SQLite checkpoints

*Replaced by [a checkpoint thread](gateway-journal-rate.md).*

Random keys dirty one index page each, and the committing thread copies them to the database. These are the times from a request to its commit
in a loop over the journal alone, with a million keys, 5 s each on a busy machine.

| `wal_autocheckpoint` | 4,000/s: p50, p99 (ms) | 10,000/s |
|---|---|---|
| 8,000 | 1.7, 62 | 2.9, 123 |
| 1,000 (default) | 2.9, 22 | 8.6, 42 |
| 250 (chosen) | 3.0, 12 | 8.9, 21 |
| 60 | 3.8, 15 | 11.5, 23 |

In the whole service, the added p99 was 8.5 ms with 1,000 (one run), and 5.0, 4.3 and 7.9 ms with 250. A checkpoint thread was expected to be
necessary, and was not.

## The connection limit

One SQLite benchmark run did not end within 200 s, during which its vCPUs waited 848 s for their host. The likely cause, not confirmed in that
run: a stall of 1.6 s at 10,000/s opens 16,384 connections, which the client's pool then keeps idle, so that further ones wait for the idle timeout.
`GatewayServerTest` reproduced that wait with a limit of 8. Above three quarters of the limit, a response now closes its connection.

## Export

The first measurement gave 280,000 entries/s, but its 720,000 entries took 2.5 s, most of it the JVM's start. The same code reads 12 million
entries at 1.8 to 2.0 million per second, so the lines are still formatted by Jackson.
