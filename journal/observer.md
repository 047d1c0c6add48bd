# Observers, and a standby's promotion

**Problem.** A regulator needs its own verified copy of the order, a bank wants its readers off its validator, and a member needs a second site.
`FollowerCore` could already download, verify and store blocks across epochs, but only over peer connections, which admit only validator keys.

## Transport

| Option | Result |
|---|---|
| Admit reader keys on the peer port | Not built. It needs a second firewall rule and bypasses the proxy, and the consensus thread would handle each request |
| A stream on the client port, answered by `FollowerService` (the first design) | Not built: the consensus thread would still handle each request, and non-members need indexes in `PeerDirectory` and `SyncServer` |
| `ReadEntries` | It lacks batches, control records and snapshots, so the store could not become a validator's |
| **A stream on the client port, answered from the archive by the API's threads** | Chosen. It shares `SyncServer.readBlocks` and `SnapshotLeases`. Authentication, revocation and the limits on streams came with the API |

No identifier for non-validators was needed. The validator's core never learns of an observer, and the observer's core runs with one index
that no committee assigns. The client library already fetches epoch proofs for TLS, so the observer's links answer the core's requests for proofs from those.

**Budget.** A CPU budget alone would let observers fill a 1 Gbit/s uplink. Sent bytes are charged to the same budget as CPU time, so the existing fair
executor bounds both. Its first test measured more than the limit, because an executor's guaranteed share assumes that its cost has taken real time. With two
executors on the budget, of which one sends, that share is below the rate; the test now has both.

## Readers

The first design had readers poll the validators for the tail. Then each reader still costs f + 1 connections. Relaying that query through the observer
would make readers trust it. Instead a reader of an observer gets no answer that needs a quorum. Three wrong answers were found by reading the client:

| Answer | Why it would be wrong |
|---|---|
| `PRUNED` and `NOT_FOUND` from the only source | A pinned reader passes them on, and an application skips the data |
| `REVOKED` | It also means that a removed member's inbox is complete |
| "The cluster is only idle" | It was derived from advancing checkpoints, and those of an observer that is catching up advance too. The reader now compares block time with its clock |

## Promotion

| Option | Result |
|---|---|
| The command stops the observer and runs the validator | It fights the service manager, which restarts the observer, and it starts a cold JVM |
| **The command writes the role to a file, and the process changes its role** | Chosen. The same unit runs both roles, and the role survives restarts |

Safety needs nothing new: the store has no signing record, so the validator recovers, with the [claims](bugs/second-instance-takeover.md). An observer erases a
record at every start, and the process always passes through the observer, so a demoted or seeded directory cannot carry a stale one.
The first version dropped the observer's readers at the promotion, which is when a second site needs them. The validator now presents the observer's certificate to clients that ask for its name.

Two defects appeared only on real processes, with four validators on two busy cores.

| Defect | Before | After |
|---|---|---|
| A returned first site signs nothing, but it and the standby replace each other's connections for ever. A recovering validator now redials ever later after a short-lived connection | 44 reconnections per peer and minute; the standby over three rounds behind in 39 of 120 samples | 4; none of 120. One run each |
| The promoted JVM froze 3 s after its start. `HeapPreToucher` starts then, took `SCHED_IDLE` and loaded the management classes, and safepoints wait for a thread that runs Java code. The cause is inferred from the time and the code | One freeze of 20 s | It lowers its priority after that; not seen again |

## Measured, and tried by hand

[A separate entry](component-measurements.md#the-observer) has the figures at 40,000/s. The threads that serve the observer took 0.04 to 0.05 cores of all four validators together. Their total
rose by 0.08 to 0.21 cores, which includes TLS; but the phase without an observer came last, with the most compiled code, so that overstates it.
On two saturated cores without the start-up cache, a promotion took 9.7 to 14.0 s in five runs, and 27 s or more in the run with the freeze.

| Case | Result |
|---|---|
| Two standbys of one member, forced while the first site signs | Neither signed. After the first site was killed, one signed 33 s later: yielding delays the redial of a process that its peers cannot dial |
| All three restarted at once | One signed after 17 s, and nothing forked |
| A change that adds a member, replaces a key and removes a member; then one that the observer missed | It followed both, through a proxy, and a standby with the replaced key was promoted |
| The role file deleted under a promoted validator | `demote` wrongly reported an observer. The validator now writes the file again |
| A second validator killed after a promotion, without moving the client address | Ordering continued, but `submit` stopped: its claim needs a quorum at the announced addresses |

Not measured: 64 validators, wide-area links, many observers at one validator, and an observer that starts far behind under load.
