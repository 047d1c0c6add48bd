# Trading latency for capacity

## Problem

Release 0.1.0 saturated four-core hosts near 130,000/s. Most of the work is per signature or per message, not per byte.

## Decision

Above a threshold, an envelope waits up to 400 ms for its gateway's next ones, shares and attestations travel with the next unit, and
rounds lengthen while units have room. A model fitted to 0.1.0 predicted 197,000, 148,000 and 151,000/s for these by themselves. They
have been measured only together, and with the changes to the client API, the store and allocation.

The prototype's load signal was n times the median creator's rate. By calculation, 21 flooders raise that median above the threshold at
the standard load. The signal is now the sum over the q least busy creators, which never exceeds the honest total.

## Runs

64 hosts, `atlantic`, independent gateways, one run each; each row includes the changes above it unless it names a variant.

| Change | Offered | Finalized | p99 (ms) | Finding |
|---|---|---|---|---|
| First version | 200,000 | 164,000 | 4,651 | Hosts used 2.75 cores. The queue shrank with the signature budget, although merged runs need few signatures. |
| A merging envelope costs only its bytes; wider client windows | 220,000 | 211,000 | 2,335 | Eleven validators that started late never rejoined. |
| Variant: 256 KiB units | 220,000 | 224,000 | 1,675 | It was still draining its cold start. |
| Rejoining at a snapshot; gateways refuse sooner | 220,000 | 213,000 | 1,300 | The busiest gateways refused too early. |
| Variant: JIT compiler at the normal priority | 220,000 | 211,000 | 1,246 | No clear difference. |
| Variant: that, 192 KiB units and 100 ms rounds | 220,000 | 219,000 | 1,454 | |
| A busy gateway may use every validator (kept) | 220,000 | 220,000 | 1,028 | Nothing refused; 2.7 cores per host. |

The unit limit was expected to bind at 220,000/s. It bound only because the busiest gateways used too few validators: offered 660,000/s,
the cluster finalized 262,000/s with 128 KiB units. The default stays, because larger units also serve flooders.
