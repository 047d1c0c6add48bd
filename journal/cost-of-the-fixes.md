# The cost of the fixes after `cbb17fb`

`./nauset-lab run scenarios/one-machine/16-validators-10000.json`, alternately, on 32 AMD EPYC vCPUs that ran nothing else.

| Commit | p50 of each run (ms) | p99 (ms) | Cores per validator | Refused |
|---|---|---|---|---|
| `cbb17fb` | 369, 295, 283 | 3,979, 421, 386 | 0.99, 0.88, 0.75 | 1,114, 0, 0 |
| `4b18384` | 283, 285, 286 | 384, 388, 397 | 0.84, 0.81, 0.83 | 0, 0, 0 |

No run had a violation. The first run of `cbb17fb` waited 77 s for the host's processors, against 2 to 25 s in the others. The difference
between the commits is within the range of `cbb17fb`.

The workloads differ: at `4b18384` the lab's gateways supplied their own sequence numbers, so these runs omit the quorum check of a gateway's
first `submit(payload)`. The HTTP gateway's benchmark has not been repeated.
