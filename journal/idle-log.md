# The log of an idle cluster

**Problem.** An idle cluster makes two rounds a second, and every validator logs every unit and block.

**Method.** The simulator with the real store on `atlantic`, one seed. Growth of the log over 60 idle seconds, scaled to a day; then nine
single instructions, each after an idle period.

| Validators | `idle_round_interval_millis` | Log, GB a day | First instruction: median, maximum, ms | Oldest checkpoint, ms |
|---|---|---|---|---|
| 4 | 500 | 0.28 | 185, 230 | 474 |
| **64** | **500** | 3.4 | 238, 297 | 445 |
| 64 | 1,000 | 1.7 | 290, 422 | 945 |
| 64 | 2,000 | 0.9 | 381, 511 | 1,945 |
| 64 | 5,000 | 0.5 | 510, 635 | 5,064 |

The first measurement gave 4.6 GB, because it counted the first snapshots, of which only three are kept.

**Decision.** The interval stays. The growth is 0.2% of the standard load's, and only `retention_bytes` bounds either.

| Rejected | Reason |
|---|---|
| A longer interval | It only divides the growth. From 1 s on, the first instruction waits for empty units that refresh [block time](block-time.md). Near 5 s, the checkpoint gets too old for `/readyz` |
| No rounds while idle; not built | A recent checkpoint is a validator's only evidence of a quorum. Readiness, admission, the maintenance check and `NausetFinalityStalled` depend on it, and would need a new message. One validator of release 0.1.0 would still start rounds |
| Not logging empty units; not built | An own unit and its ancestors must be durable before it is sent, or a restart could fork or strand it |
| Rewriting old segments as blocks alone; not built | It only divides the growth, since each block lists its units, and it rewrites data that is already safe |
