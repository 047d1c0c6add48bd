# Forwarding

[Forwarding under faults](forwarding-under-faults.md) replaces the condition for forwarding, the retry of whole lists, and the open point at the end.

**Problem.** A validator sends each of its envelopes to every peer. On 64 hosts with release 0.3.0, the validator of a member with 40% of the standard load sent 175 MB/s, and the
median one 6. One run each, as the p99 of single seconds: 436 to 682 ms without a cap, 467 to 941 on 1,000 Mbit/s, 744 to 1,218 on 500, and 1,613 to 3,635 on 300, where one window
finalized only 32,000/s. The mean validator needs less than half of 300 Mbit/s.

**Decision.** A validator sends its excess once, to proxies; [the protocol](../docs/protocol.md#forwarding) has the rules. [A model](acknowledged-parents.md#other-options) gave a p99 of
564 ms for that, against 1,705 for whole batches through proxies, and 546 and 572 for stripes and Reed-Solomon codes, which need another data plane.

## Where the product differs from the model

| The model | The product | Reason |
|---|---|---|
| A configured uplink | An estimate from probes | A default must be safe on a narrow link. The transport's own queues show nothing until the kernel's socket buffers hold seconds of units. |
| The proxy admits envelopes like submissions | They use what its own envelopes leave | A liar could otherwise use up any member's share by replaying its envelopes. |
| The sender forwards from its queue | It divides the content of one unit | A validator then admits no more than before, so credit and fairness need no change. Busy gateways still spread over validators when units are full. |
| The nearest proxy | The one with the most unused allowance | With exactly q validators, the largest unit sets the pace of rounds. Not measured against the alternative. |
| A timeout of eight heights | Four heights and 300 ms after the next own unit is certified | That unit has passed the same uplink, so a queue there does not suspend every proxy at once. |
| A retry queue | The whole list is requeued | The queue already drops final envelopes, and applies the rules on block time again. |

## Simulated results

`nauset-lab simulate --profile atlantic --payload-bytes 300 --seconds 8`, 31 validators, 35% of the load at one of them, seed 1, without CPU costs. Faults begin at 5 s.

| Load; link | Case | p50 / p99 (ms) | Note |
|---|---|---|---|
| 6,000/s; 7.8 MB/s, of which the mean validator uses 44% | No fault | 457 / 627 | |
| | The 10 best-connected killed | 1,278 / 1,644 | 271 ms per block |
| | 10 censors | 538 / 1,788 | 1,069 after the first 2 s |
| 7,000/s; 8 MB/s; 49% | Without forwarding | 493 / 755 | Only 35,448 of 56,000 became final |
| | No fault | 538 / 1,153 | All became final |
| | The 10 best-connected killed | 1,189 / 1,675 | |
| | 10 censors | 810 / **8,617** | The honest validators would need over 70% of their uplinks |

## On 64 hosts

One run each, with 300 Mbit/s per host and a member at 40%. The first build's budget was a rate, half of the uplink.

| Build | Case | p50 / p99 (ms) | Worst 10 s (ms) | Note |
|---|---|---|---|---|
| 0.3.0 | No fault | | 3,165 | 3.5 blocks a second |
| First | No fault | 691 / 1,288 | 1,462 | 6 to 11 rounds a second. The median estimate was 31 MB/s, of 37.5. Gateways had spread most of the load themselves. |
| First | 21 killed | 2,213 / 6,795 | **7,891** | Rounds of 500 ms, 12,600/s final and 848,000 refused, on mostly idle links. The p99 was 2.1 s before the fault too. |

In the last run almost nothing was forwarded, and the credit window had fallen to its floor. With exactly q validators each round waits for the largest unit, and half of the
uplink for 500 ms is more than a full unit. So a unit now gets what half of the uplink sends in at most 60 ms, and a single unit of twice its budget is divided too.
Simulated as above at 6,000/s, spread at random in portions of 6 kB, for 6 s:

| Budget | No fault: p99 (ms) | 10 killed: p99; block interval (ms) |
|---|---|---|
| A rate | 707 | 1,377; 206 |
| Per unit | 639 | 1,278; 189 |
| Per unit, and a single one is divided from 1.3 times its budget | 652 | 1,288; 186 |

Without a cap, the first build forwarded at most 1 kB/s per validator at the standard load. At three times the capacity it forwarded 1% of the load, with a median of 40 timeouts
per validator, because the proxies' units were full. Nothing is forwarded now while units are half full on average.

The later builds have not run on hosts. `scenarios/scaled/heavy-member.json` ran twice on a saturated machine, so its latencies mean little. In the second run two of three examined
validators estimated their 625 kB/s within 3%, and one at half of it. The busy one forwarded 826 kB, and the history check passed.

## Wrong guesses and failures

- **A quantile of the peers' delays was taken for the drain time.** An uplink that serves peers in turn made the estimate 1.7 to 1.9 times too high, and a forwarded flood then saturated
  every proxy. The estimate now extrapolates from two quantiles. In the same test it is 0.5 to 0.9 times the true rate.
- **The lowest delay was taken for that of empty queues.** Under a steady load every probe behind a unit is queued, so one now precedes the unit every 2 s. This was argued, and changed together with the above.
- **With two reports, the worse one counted.** One slow recipient then made three validators forward, and `SlowLinkTest` failed by 72 ms.
- **A recent allowance was taken for a live proxy.** After a kill, every timeout was for a batch that went to a dead peer, for four more rounds. A proxy's units must now be current.
- A longer route looks like a standing queue for up to a minute. That only causes needless forwarding, and a lower bound on the estimate keeps single envelopes out of it.

## What liars can do

| Lie | Effect |
|---|---|
| Drop or delay | At most two timeouts per envelope. Each timeout suspends the proxy four times as long. |
| A large allowance, or a false delay | Both are limited to the range of the honest peers' reports. |
| A forged envelope | One batch of signature checks per proxy and epoch. |
| Envelopes that a block would skip, from a lying gateway | They are not forwarded, and no proxy is suspended for them. |
| A flood of valid envelopes | It competes like a heavy member, for spare uplink only, and within the proxy's limits per unit and second. |

Simulated with 64 validators on 1 Gbit/s at 2,000/s, 21 liars with `abuse_forwarding` made each honest validator send 44 MB/s, with a p99 of 414 ms.

**Open.** That flood takes f of f + 1 shares of the spare uplink. With three such liars among ten validators on 2.4 MB/s, evenly loaded members had at most 1.0 s. A heavy member was above its
share, and had 5.9 s with the first estimator. Nothing distinguishes such a liar from a heavy member.
