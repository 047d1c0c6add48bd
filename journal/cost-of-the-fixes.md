# The cost of the fixes after `cbb17fb`

`./nauset-lab run scenarios/one-machine/16-validators-10000.json`, alternately, on 32 AMD EPYC vCPUs that ran nothing else.

| Commit | p50 of each run (ms) | p99 (ms) | Cores per validator | Refused |
|---|---|---|---|---|
| `cbb17fb` | 369, 295, 283 | 3,979, 421, 386 | 0.99, 0.88, 0.75 | 1,114, 0, 0 |
| `4b18384` | 283, 285, 286 | 384, 388, 397 | 0.84, 0.81, 0.83 | 0, 0, 0 |

No run had a violation. The first run of `cbb17fb` waited 77 s for the host's processors, against 2 to 25 s in the others. The difference
between the commits is within the range of `cbb17fb`.

The workloads differ: at `4b18384` the lab's gateways supplied their own sequence numbers, so these runs omit the quorum check of a gateway's
first `submit(payload)`.

A second series includes that check:

| Commit | p50 of each run (ms) | p99 (ms) | Cores per validator | Refused |
|---|---|---|---|---|
| `cbb17fb` | 329, 300, 280 | 1,670, 958, 383 | 0.93, 0.86, 0.74 | 328, 651, 0 |
| `49435e38` | 298, 282, 285 | 447, 373, 391 | 0.95, 0.76, 0.77 | 0, 0, 0 |

No run had a violation, and the medians of `49435e38` are within the range of `cbb17fb`. The first runs waited 267 s and 117 s for the host's processors.

## The HTTP gateway

[A tag for every key](bugs/lost-key-other-payload.md) has the largest cost. `checks/gateway/benchmark.py` on the same kind of machine, three runs each:

| Commit, journal | Added p50 at 4,000/s (ms) | p99 at 6,000/s (ms) | At 10,000/s |
|---|---|---|---|
| `5f28e4c6`, SQLite, 10 s | 5 to 7 | | p99 of 249 to 305 ms |
| `0f80a372` with four reserved numbers per key, SQLite, 15 s | 253 to 267 | 511 to 593 | p50 of 0.9 to 2.0 s; 1, 4 and 16,749 of 150,000 requests failed |
| The same, PostgreSQL | 253 to 509 | 513 to 838 | p50 of 3.5 to 4.8 s; 44,201 to 74,304 failed |

So the 3 s promise did not hold there for one service at 10,000/s. The load generator now repeats a request after 202, 429 and 503, but not after a
lost connection. Tags and instructions alternate, so each is an envelope with a signature of its own; the bottleneck was not profiled. Runs of
tags followed by runs of instructions [restore the batching](bugs/gap-limit-serializes-keys.md).

By reading, each run of keys between its tags and its instructions is a gap, of which a gateway has 4,096 among 64 validators and 1,747 among 150. Further
tags are skipped and resent. A gateway that is revoked under load leaves its gaps for ever.

All benchmark runs ended, also two whose vCPUs waited over 750 s for their host. So the [run that did not end](durable-gateway.md#the-connection-limit) was not reproduced.

### With runs of tags

Alternately with `cbb17fb`, 15 s per load. Each commit ran its own load generator, and only the later one repeats requests.

| Commit, journal | Added p50 at 4,000/s (ms) | p99 at 10,000/s (ms) |
|---|---|---|
| `cbb17fb`, SQLite | 2 to 4 | 243 to 284 (six runs) |
| `cbb17fb`, PostgreSQL | 3 to 5 | 244 to 355 |
| `34a88660`, SQLite | Not recorded | 491, 580, 601 |
| `ea1af7fc`, PostgreSQL | 208, 203 | 642, 838; in a third run, 27,653 of 630,000 payments got no receipt |
| `cbb17fb`, PostgreSQL, a later series | 7, 3, 3 | 307, 247, 276 |
| `c1833291`, PostgreSQL, that series | 210, 225, 212 | 1,167, 727, 759; every payment was final once |

The whole benchmark used 22% more CPU time at `34a88660`, and 15% more at `c1833291`. Of the failed run only the end of the output was kept, so it is an inference
that it met the overload defects that `59cf1a56` fixed. That commit also caps the load generator's connections.
