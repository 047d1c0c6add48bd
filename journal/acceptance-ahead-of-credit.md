# Acceptance ahead of credit

This continues [credit.md](credit.md), and replaces item 4 of [batch-interval.md](batch-interval.md#what-remains) for the durable gateway.

## Problem

`submitAsync` numbers an instruction only against credit. `submit` and the durable gateway accepted everything until the gateway knew of an overload, which takes about 1.6 s, and then 2 s of their
receipts. Neither the lab nor the model had measured them at three times the capacity. The lab now has `submits_synchronously`, and the model a `SessionChannel` with the durable gateway's rule.

All model figures are the p99 of the worst 10 s in seconds, for 64 validators. *Jump* adds equal rates to the gateways, and *Zipf* multiplies their rates, so that one gateway offers about 30 times its member's share.

| Before, seed 1 | Jump to 3× | After its first 10 s | Zipf, 3× |
|---|---|---|---|
| `submitAsync` | 2.0 | 1.7 | |
| `submit` | 5.8 | 3.2 | over 30 |
| Durable | 6.2 | | |

So `submit` missed the promise not only at the onset. Two seconds of receipts in flight leave about 0.9 s for the wait for a grant on average, and far more at a heavy member.

## Decision

1. **Under overload, a gateway keeps at most 500 ms of its own send rate unsent.** That bounds the wait for credit directly.
2. **The durable gateway lets new keys wait before their commit** while an overload may be beginning: a link has lacked credit and stated a shortage, in a surge or with a claim of overload. It then keeps 125 ms unsent.
   The waiting keys count towards the verdict, and get `OVERLOADED` if it comes. After 3 s without one the shortage is a pause, and they are accepted as before.
3. That allowance doubles with each flush that finds enough credit, so the rule cannot hold back a burst that the cluster takes.

Known keys are answered at once, and requests for a waiting key keep their order.

| Step, for the durable gateway | Jump, by seed | Zipf |
|---|---|---|
| 500 ms unsent in every stated shortage | 3.13 | 4.21 |
| 250 ms before the verdict | 2.81 | 2.90 |
| Only in a surge | 2.82, and 3.02 after unrelated changes | 2.99 |
| 125 ms, with the doubling | 2.85, 3.25, 3.11 | 2.77, 2.61, 2.94 |
| **Also after a claim of overload** | 2.76, 2.89, 2.69, 2.79 | 2.52 |
| In every shortage, not kept | Seeds 2 and 3: 2.92, 2.79 | |

The fourth row passed by its seed. Most of its late payments belonged to the busiest gateways, for which the added load was no surge.
With the rule of the third row, slow rounds, a pause, a power loss and files gave the same figures as without any, and the loss of a large member's validator 0.54 against 0.52 s.

On real processes, four validators ordered about 1,100 payments of 2,000 bytes a second, and one durable gateway on SQLite raised its rate from 20/s for 10 s. These runs lack the fifth row's change.

| Offered | Without the rules: p50, p99 (ms) | Without the doubling | With both |
|---|---|---|---|
| 700/s, twice | 575, 862; 598, 855 | 668, 888; 688, 880 | 645, 844; 645, 883 |
| 3,300/s | 1,844, 2,435; 13,677 accepted | 896, 1,219; 11,401 | 893, 1,276; 11,159 |

**Costs.** A burst's median rises by about 50 ms. A new key can wait 3 s for its 202 if a surge meets a pause. Liars that claim an overload while rounds take 700 ms cause 321 refusals of about 44,000, against 115 with
the fourth row's rule. No run on hosts had durable gateways.

**A regression followed.** With a slow journal, that rule [throttled a steady load](bugs/admission-wait-throttles-steady-load.md). The allowance now includes two commits, and applies for 3 s per surge.

## The onset of `submit` remains

It takes 5.3 s after the change, and 2.1 s from 10 s on. An earlier verdict does not reach 3 s:

| In a surge, `submit` also refuses after | Jump |
|---|---|
| No such rule (750 ms unsent) | 5.45 |
| Two claims, and a wait of 200 ms | 5.02 |
| One claim, and a wait of 100 ms (500 ms unsent) | 4.38 |

None was kept, because each lets one or two liars refuse a file. Validators tell a member that it exceeds its share only after blocks or a wait of 1 s have shown that, and by then the gateways have accepted 2.5 s of the capacity.
A call that answers at once cannot tell the first second of an overload from a file that the cluster would take, and the manual promises that it accepts such a file. It could block instead, but the manual also promises that it does not.

**On 64 hosts it is far worse than in the model.** One run of `t8-overload-3x-submit`, after this change, refused almost nothing for 3 s and needed 7 s to refuse most of the excess. Its worst window was 24 s, and its median still 4 s after 14 s.
The validators used only 2 cores, while the load generators lagged by 2.0 s, of which 1.8 s were in the library. So the gateways' own event loops were probably saturated, and reached their verdict late. That was not traced, and no run has `submit` before the change.

## A second attempt for `submit`

The first attempt waited for claims of overload. This one gave `submit` the durable gateway's rule, with a refusal in place of its wait: in a surge that meets a stated shortage, it keeps 125 ms of its sends unsent.
All figures are of seed 1 in the model. *Light* counts the refusals of members within their share.

| `submit` refuses in such an onset | Jump: p99 in s; light | Zipf: p99 in s; light | Refused in files that the cluster takes |
|---|---|---|---|
| Never, as shipped | 5.3; 0 | 24.4; 0 | 0 |
| At once | **2.3**; 777 | **2.4**; 1,446 | 297 |
| Once an envelope has waited 250 ms, and not in a recovery | 3.4; 644 | 8.1; 405 | 0 |
| The same at 500 ms | 3.8; 277 | 11.5; 280 | 0 |

So the promise can be met, but only by refusing before the overload is known. That refuses files, light members, and by its rule a surge during a pause. The manual of release 0.4.0 promises that a pause refuses nothing, so programs
may not handle those errors. None of the variants was kept.

No rule has both properties. A gateway that offers k times the rate that it will get has accepted 3 s of that rate after 3 / k s, which is 0.1 s for the busiest one here. Until then its inputs equal those of a file that ends at that
moment, or of a cluster that pauses and then catches up. A call that answers at once must refuse in all of these runs or in none. The same holds beside validators of 0.3.0, which state nothing at all. `submitAsync` can wait for the difference.
