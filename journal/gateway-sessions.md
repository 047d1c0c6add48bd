# Gateway sessions replace fences, markers and tags

## Problem

Release 0.3.0 protected a stale journal by cancelling 65 to 32,768 sequence numbers at each start, and recognized lost keys by a tag before each
payment. That had no proof, and the entries that this one replaces show how often it was wrong. Two more double payments were suspected from reading
it. A payment took two entries, and added 210 ms at the median. The gateway mixed threads, clocks and SQL with its recovery, so the simulator never ran it.

## Decision

The ledger admits one session per gateway key, and a receipt carries a keyed digest of its idempotency key and content.
[The manual](../docs/durable-gateway.md#why-a-key-is-paid-once) has the rules and the argument. The gateway is a state machine behind ports for the journal,
the cluster and the clocks. One step is one transaction, and signatures and replies follow its commit.

| Option | Why not |
|---|---|
| Repair the fence again | Each repair had added counters, 20 in the end, and the next tester found the next case |
| Keep the paying code of version 3, so that a SQLite gateway needs no restart at the activation | 1,700 lines without a proof |
| Derive the request secret from a signature | A hardware module may log or randomize it |
| Resume the journal's session after a restart | Two copies would share it; see `RESUME_SESSION` below |

## The model

`model/check_sessions.py` checks two instances and two keys with Spin. [Its output](gateway-sessions-model.txt) has each counterexample.
It omits encodings, G8, G9 and liveness, and idealizes the reader of version 3 entries. No configuration has a violation:

| Configuration | Starts | Journal faults | States |
|---|---|---|---|
| `base` | 3 | 2 | 1,713,843 |
| `four_starts` | 4 | 2 | 5,094,286 |
| `backup` | 3 | 2 | 21,396,707 |
| `retention` | 3 | 2 | 7,328,258 |
| `retention_with_cancellation` | 3 | 1 | 14,165,670 |
| `revocation` | 3 | 1 | 2,046,854 |
| `combined` | 2 | 2 | 8,311,463 |
| `migration` | 2 | 2 | 4,976,648 |
| `sessionless` | 3 | 1 | 2,310,772 |
| `second_secret` | 3 | 1 | 805,490 |
| `unreduced` | 2 | 2 | 1,040,657 |

Each of 29 mutations has a counterexample. Several are simplifications that look harmless: answering 409 from a pending row
(`CONFLICT_WITHOUT_RECEIPT`), treating 404 as final (`NOT_FOUND_IS_FINAL`), matching receipts by sequence number (`MATCH_BY_SEQUENCE`), and signing a
pending row again because the pruned receipts are older than the retention (`RESEND_AFTER_RETENTION`).

## Where the code differs from the model

- **Pruned receipts are judged later.** The model fetches the receipt of the instance's own `open_session` first, out of order. The code reads one stream,
  commits the first skipped ordinal with its counters, and applies G6 when it reaches its own session's start or the revocation. It signs nothing in
  between, and a receipt that it reads meanwhile would have replaced the 410 anyway. That saves a lookup by session, with its own quorum rule.
- **A session ID needs f + 1 reports.** One report is safe, but a liar could replace every attempt before it reaches an honest validator.
- **G8 needs a cluster that advances.** "Unchanged and below the standby's height for 10 s" also holds after an outage in which the standby saw one more
  block. The standby therefore counts only time in which its own height advances.
- **A recovering instance gives no outcome that is older than the retention.** The key may have been used again in an entry that it has not read.
- **Memory snapshots** are outside the model. An instance opens a new session after a long pause, after a step of its wall clock, and at a receipt that
  it has not signed. In the last two cases it may already have numbered keys as its original did, so pruned receipts then count as unattributed.
  Nothing detects a snapshot whose clocks both continue, before its first receipt.

## The simulator

Every seed runs two gateway keys with the production state machine, router and journal checks. Planted removals of G2, G6 and G9 gave a second entry
at seeds 2, 1 and 27. It does not cover SQL, the migration, entries without a session, or memory snapshots; scripted tests do.

| Fault of the first version | Found by | Fix |
|---|---|---|
| An instruction that awaited its batch when its session ended was resent for ever, and blocked its number in the next session | One of the first 600 seeds | The batch is closed before its envelopes are released |
| A recovering holder whose sessions became final, but whose receipts never arrived, was never replaced | A wrong guess at the cause of two other seeds | Its height stops after a timeout that exceeds a search for retained receipts |
| A restart cancelled an accepted payload by the limit of an early epoch | An independent tester (a model), by reading | Limits apply only in an open session |
| A replay removed the expired version 3 outcome that decided a pending row, which was signed again | The same | Nothing expires while converted rows await their first session |

Those two seeds had two stopped validators of seven, and two more that ignored the gateway. That exceeds f, and only a quorum can show where pruned
receipts end, so durable gateways get no such links in addition to the fault budget. The checker was also wrong once: it allowed the
documented exit for a database error at the start only in a process's first step, although a process can first wait for the cluster's protocol version.

**Later: hostile links.** With them on half of the gateway keys, 7 of 383 seeds stalled. The five that were read stalled in the replay at ordinal 0, and the one that was traced had the
same cause: pruned receipts, two stopped validators of seven, and two that ignored the gateway. Skipping receipts after f + 1 answers would end the stall, but would turn a
slow archive into a week of refused keys. So a gateway key now gets hostile links or pruned receipts, and liars within the budget cover both together. [A later fix](bugs/replay-stalls-without-quorum.md) replaces this.

## The pause of an upgrade

The limit is 10 s. These are two runs of the upgrade check up to the activation, on four cores, with its JVM options: no AOT cache, and only the first compiler.

| Seconds | Beside two other clusters | Beside one |
|---|---|---|
| Until the activation is noticed | 0.5 | 0.3 |
| Release 0.3.0 stops; it waits 3 s for payments that can no longer become final | 3.5 | 3.4 |
| The new process starts, converts the journal and opens its session | 10.5, of which 1.2 for the session | 2.8 |
| **SQLite, by a restart** | **14.6** | **6.6** |
| PostgreSQL, by a standby | 1.6 | 1.7 |

So no timer of the new release causes the long pauses: they are a process start without CPU time. The changelog now says that SIGKILL saves the 3 s; the check still uses SIGTERM.
A restart remains as slow as the machine. Only a new instance that waits beside the old one, as on PostgreSQL, would remove that, and on SQLite it would need the old one's port and file lock.

**Later: an instance that waits beside an SQLite journal.** It needs no change of the product, only another port: before the activation it takes no lock, and afterwards it retries
until the earlier release has exited. The changelog now recommends that, and the upgrade check switches one gateway each way. One run, at `nice 10` on ten cores that seven other clusters shared:

| Switch | Pause |
|---|---|
| SQLite, by SIGTERM and a restart | 7.9 s |
| SQLite, by SIGTERM beside a waiting instance; 3 s are the earlier release's | 4.4 s |
| PostgreSQL, by a standby | 1.8 s |

A second run, on seven less busy cores, gave 6.6 s, 4.1 s and 1.8 s.

A start loads about 9,000 classes, mostly in one chain: logging, the command line, TOML, Jetty, Jackson, then gRPC. Until the first receipt that took 5.3 s of CPU time on saturated cores, and 3.6 s with an
AOT cache whose training had no HTTP gateway yet. Loading gRPC in parallel was not built, because it saves nothing on the busy machine where the limit is missed.

**Still above the limit.** The conversion reads every old outcome twice, also in a waiting instance. For 2.7 million rows on SQLite that took 9.3 s of CPU time on saturated cores, spread over the driver's calls per column with no single hot spot.
Scanning before the activation was rejected: release 0.3.0 also updates and deletes old rows, and a change that the second pass missed could pay a key twice.
