# User trials of the HTTP gateway and of reconfiguration

A model that had not written the code did both trials, with the release archive of commit 341ef4d and its docs. It read the source
only afterwards. Every validator and client was its own process on one 32-core machine. Other work held the load average at up to 260,
so the times are noisy and high.

## Paying from curl and Python

The README's commands worked on a test cluster of four, with only the directory and the validators' ports changed. Then 150 Python threads paid through the
client in `docs/http-gateway.md`, with the SQLite journal, while the service got SIGKILL 8 times. A tenth of the payments had a
deadline from 0.5 s in the past to 0.7 s ahead, and another tenth were cancelled at once.

| Check | Result |
|---|---|
| Outcomes of 7,783 keys | 7,310 final, 392 expired, 81 cancelled |
| Payloads in the export | Each final one once, and no other. The exports from the cluster and from a data directory agree |
| Each request repeated at the end | The same response |
| 725 deadlines | Expired exactly if the block's time is later |
| `receipt verify` | 7,783 of 7,783 |
| 54 unusual requests | 12 were valid, and 42 got a 4xx. The key `a%zz` got only `Bad Request` |

| Command, without a start-up cache | Seconds |
|---|---|
| `cluster init`, `cluster start` | 3.2, 10.8 |
| `submit`, `receipt verify`, `tail` of one entry | 5.3, 1.9, 4.1 |
| `gateway serve` until ready: the first start; 9 later ones | 4.9; 5.5 to 6.7 |
| The curl payment | 0.4 |
| Among 9 concurrent commands: `receipt verify` of all, `export` from the cluster, `export` from a directory | 8.1, 11.6, 9.4 |
| Among 17 concurrent commands: `member clients`, `receipt fetch` | 26, 28 |

With a cache and fewer concurrent commands, the last two took 2.5 s and 4.4 s in the second trial.

## Upgrading and changing a network of release 0.1.0

Six members ran the ceremony of 0.1.0. For nine minutes the load was about 310 instructions a second: 100 from `submit` of 0.1.0, 150 from
the new one, 55 through the HTTP gateway, and 10 from the member to be removed. A `tail` of each release followed the order.

| Epoch | Change | Deliberate mistakes |
|---|---|---|
| 0 | Rolling upgrade | A proposal and deadlines too early |
| 1 | Protocol version 2 | Wrong files and roles; a competing proposal; one validator upgraded only afterwards |
| 2 | Add a member | A used index, name or address; another cluster's genesis; the newcomer down; SIGKILL of a dealer |
| 3 | Remove a member | A recipient down, so a cancellation, the stale file, and `--absent` |
| 4 | Replace a validator key, a member key and a lost host | The old host still running; SIGKILL of all validators while dealing |

- No instruction of a remaining member failed: 54,200, 81,284 and 30,906 were each ordered once.
- All 169,844 receipts verify with either release and the original genesis file. Both readers and all six validators have the same order.
- The removed member's gateway and reader got `REVOKED`, and its reader's last block was the epoch's last. Its member key and the replaced
  one got `NOT_ENROLLED`. Peers and clients refused validators that were started with the two replaced keys.
- The slowest HTTP payment around the first three boundaries took 0.53 s. Killing all validators paused receipts for 3.4 s.
- Receipts paused once for 15 s during the upgrade, which first looked like a fault of mixed releases. But a validator that was
  opening its store, without any connection, stalled for the same interval, the 10 s warnings of four client processes all came 5 s
  late, and the kernel reported I/O pressure. So the machine had most likely stalled.

## Findings

No finding affected the order. Each one let an operator's mistake pass, or explained it badly.

| Finding | Fix |
|---|---|
| Five approvals stopped the one validator of 0.1.0 without a warning, which left no margin | `propose` and `approve` refuse. `--absent` overrides that, so a validator that lies about its release has no veto |
| `status` counted that validator as active 141 s later, and the upgrade procedure relies on the count | It is `behind` |
| `export --member 9` in a cluster of four printed nothing, with exit code 0 | An unknown member is an error, and names work |
| The documented Python client did not quote the key, so `inv#1` and `inv#2` would be one key. It also retried silently | It quotes and logs |
| `join --member-key` announced any key file as the member's new key | It must be the current key |
| `propose` accepted another member's address | Refused |
| `--wait-for-epoch` failed at once while the validators restarted | It waits |
| A wrong JSON file or parameter gave the names of Jackson's classes and settings | Plain messages |
| A wrong genesis file, a cancellation's receipt, a future `--to-time` and a missing `--epochs` were not named as causes | Named |

The trials left these open:

- After one removal and one absence among six members, `submit` of 0.1.0 cannot start, although a running one continues. `propose` predicts it.
- A validator with a replaced key logs only closed connections; its peers' logs and `status` name the cause.
- A validator needs its revoked `keys/validator.key` to start.
- A validator of 0.1.0 answers new calls with `UNIMPLEMENTED`, and a deadline with `boolean=3`. Neither message says to upgrade it.
- Python's `urllib` sees the 413 for a body of 5 MB, but not for one of 50 MB, so the documented client retries that.

A shorter second run on commit 8c91915, with a new ceremony and a load average near 20, confirmed the refusals of an old validator, a
used address and an unknown member. It went through the upgrade and four epochs with 29,320 verified receipts, no failed instruction of a remaining member, and no HTTP payment
above 0.71 s.
