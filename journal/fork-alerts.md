# The cost of fork alerts

Alerts are now [sent only on demand](fork-onset.md), or beside 0.1.0 peers.

**Problem.** When 21 of 64 validators forked at once, rounds on 64 hosts fell from 19 to 4 per second before they settled at 10.
The simulator, which charges no CPU time, stalled for about 0.45 to 0.75 s; the hosts lost about 1.2 s. Each validator sent one
alert per forker, so each signed f times q alerts, and it verified certificates on the consensus thread.

**Decision.** One alert covers all forkers proven in 40 ms. Certificates are verified on workers, while their units stay pending. A
fetch for a forker's unit waits for the certificate, and units of old blocks are no longer listed.

Counts per honest validator, in the timed simulation of 64 validators with 21 forkers, seed 1:

| Version | Alert signatures | Certificates verified |
|---|---|---|
| One alert per forker | 943 to 958 | 286, on the consensus thread |
| One alert per 40 ms (kept) | 182 to 190 | 74 to 83, on workers |

The simulated p99 did not improve: 1,121, 825 and 822 ms before, and 1,124, 868 and 940 ms after. Holding the fetches was expected to
remove most retries. It did not: 5,522 to 7,357 requests before, and 5,131 to 6,561 after. What remains is a chain of round trips:
proof, alert, shares, fetch.

On real processes, `scenarios/scaled/fork.json` ran alternately on `0f3311a` and `3c90f9c`. Its p99 was 1,642, 1,165 and 1,348 ms
before, and 1,049, 1,091 and 1,078 ms after. That includes the client's use of muting reports. With four forkers the alerts are
cheap, so the reports are the likely cause; the two were not measured apart. Neither has run on 64 hosts.

| Rejected without building | Reason |
|---|---|
| Only move the work to workers | At about 2 ms per pairing, the CPU time would still be near 1 s per validator. |
| Verify certificates on the event loops | A liar could repeat valid ones, so it needs a shared cache with its own bound. |
| Count choices per forker's part of an alert | A liar could obtain signatures over every combination of parts. |

**Cost.** A validator that has used up its three alerts for one forker now blocks the other forkers of the same alert too.

## Review

A second reviewer (a model) found that an alert was hashed before its cheap checks, and that an uncertified alert was repeated for
ever. Both are fixed. The first restart test assumed that an unsynced proof survives a kill, and failed when one did not. Its
replacement syncs the proofs first. Another reviewer confirmed the cause, and that the replacement fails under four planted defects.
If `sendAlertsIfDue` omitted its deadline, the alert would leave at the next step, within 50 ms;
`stepReturnsTheDeadlineOfAPostponedAlert` detects that.

## Defects found by review

| Defect | Evidence | Fix |
|---|---|---|
| Replay broadcast a parent list before the transport had a peer set, so a validator could not restart after a fork | The promise check's `forks` with seed 58211: ordering stopped, with 16,431 instructions open. The simulated network accepts such a broadcast, and reading the code had missed it. With the fix, that seed passes. | The transport drops it |
| The grouped search for invalid shares stopped the validator if one group's valid shares summed to zero and another group's errors cancelled | `ShareCombinerTest`. The last dealer of a resharing can choose such shares. | All shares are checked if no suspect is invalid |
| A validator that had sent two alerts and lost its disk opened a new quota, which can need two more; peers sign three | `VariantQuotaTest` shows the new quota. The resulting stall was not reproduced. | No quota opens during a recovery. Signing four alerts would have raised the memory bound. |
