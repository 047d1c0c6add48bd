# Validators froze beside busy processes

**Found by** an independent test. With two busy processes on each validator's core, safepoints took up to 4 s, receipts 35 s, and 43% of the payments were refused. With
`-Dnauset.idleScheduling=false`, no receipt exceeded 530 ms.

**Cause.** The optimizing compiler and `HeapPreToucher` ran under `SCHED_IDLE`, and got almost no CPU time. By inference, safepoints waited for them, and hot code stayed unoptimized.
One-machine runs turned that policy off, and all thread priorities too, so they never tested the default.

**Fix.** `IdleScheduling` and its property are deleted. `nauset cluster`, the lab and the observer's check no longer override the thread priorities.

| Rejected without building | Reason |
|---|---|
| Restore the policy after the warm-up | Leaving `SCHED_IDLE` needs a privilege under the default `RLIMIT_NICE` |
| A nice value for the compiler | At nice 19 it [still took 0.7 of 4 cores](../startup.md#a-cold-cluster) at a cold start, and it would starve beside busy processes too |

**Remaining differences** of one-machine runs: the heap size, the processor count and, if validators outnumber the processors, the lab's [cheaper collector and compiler settings](../one-machine-runs.md).

**Test.** `ValidatorJvmTest.machineShareOverridesOnlySizes`.

The reproduction ran on four cores, which the load shared, once each. At 350 payments/s, release 0.4.0 had safepoints of 3.0 s, receipts of 29 s and 3,466 refusals, and the fix 146 ms, 390 ms and none.
At the original 800/s, those cores carried only 600/s, with safepoints of at most 123 ms.

**Cost.** Not measured. On 64 hosts, `SCHED_IDLE` and three other changes together took a cold start's window from 5.9 to 3.9 s, so up to 2 s of that may return.
