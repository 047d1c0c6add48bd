# Routing for a gateway that is its own process

**[Credit](credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

[docs/flow-control.md](../docs/flow-control.md) has the resulting rules.

## Problem

Release 0.1.0 was measured with up to 1,500 gateways in one process, which pooled what they knew about validators. In prototype
runs with independent gateways on 64 hosts, 21 mixed liars gave a worst 10 s window (p99) of 3.8 to 19 s, and a 5 s pause refused
205,689 instructions. Resending everything late gave 47 s, because duplicates and handshakes used up the validators' CPU. A
prototype with warm links that resent only on evidence gave 2.0 to 3.4 s, and 3.1 s with 21 frozen. That was the starting point.

## Method

The production gateway runs behind ports for clock, randomness, transport and signing. `GatewayRoutingTest` runs it against 64
modelled validators with abstract consensus, in which a round lasts until a quorum has done its CPU work. "Model" figures are one
seed with 900 gateways, and a tenth of the load, unit size and CPU; "full model" has 9,000. Differences under about 10% are noise,
and a window's p99 can jump when the affected share is near 1%. **The model does not reproduce the hosts' collapse under
unlimited resending,** so it cannot justify removing a limit on duplicates.

## Each rule removed by itself

Runs end 22 s after the onset. Times are the worst window's p99 in ms unless stated, on `atlantic` unless stated.

| Rule removed | Case | With | Without |
|---|---|---|---|
| Credit by block timestamp (the last copy gets it) | Rounds slow to 215 ms, no fault | 2,380; 12% duplicates | 4,070; 40%; 4,147 refused |
| Status call on all links at a failover | Frozen, worst member | 1,170 | 2,140 |
| A lagging receipt stream is a fault | Withheld receipts, worst member | 650 | 1,530 |
| A slow refusal is a fault | Slow refusals, from 10 s on | 420 | 910 |
| Six standbys (two instead) | Frozen, worst member | 1,170 | 7,860 |
| Stall detection | 5 s pause, refused | 0 | 2,235 |
| Trials | Gateways at home 22 s after a 5 s freeze began | 93% | 67% |
| An eighth of a window for unproven links | Censors on `global`, worst member | 3,200 | 4,500 |
| Reacting to `has_backlog` | 1.2 times overload, from 10 s on | 3,740 | 5,350 |
| A second timeout for a link that progresses | 1.2 times overload, duplicates | 4% | 7% |
| Three candidates, near and distant (the nearest instead) | Nearby censors, full model, worst member | 1,640 | 2,170 |
| Two copies of a resend | Nearby censors, full model | 1,430 | 1,530 |
| Resending on evidence | Eight cases | | No change |

Evidence stays although the budget hides it here: a slow gateway that sends a file to a censor has earned no budget. Two copies cost
5 points more duplicates in a slow cluster when they applied up to 64 open envelopes, so they now apply up to 8.

## How much to resend without evidence

Full model. The two middle cases have validators that do not skip duplicates.

| Design | Nearby censors | Mixed liars | 215 ms rounds; duplicates | Censors, `global` | 5 s pause, duplicates (model) |
|---|---|---|---|---|---|
| Probes only | 1,410 | 2,160 | 1,600; 10% | 2,540 | 32% |
| **A budget of 10%** | 1,430 | 1,810 | 1,720; 12% | 2,910 | 35% |
| Everything late | 1,510 | 1,800 | 1,740; 11% | 2,890 | 43% |

The budget gives the first failover the speed of resending everything, and bounds what a slow cluster gets afterwards. It loses on
`global`, probably because a third of the blind resends meet a second censor. Mixed liars are the main case, so it stays.

## On 64 hosts

One run each, with 9,000 independent gateways. The validators changed between the two builds too.

| Case | First version | With status calls, the limit for unproven links and faster window recovery |
|---|---|---|
| 21 frozen: worst window; worst member | 2.2 s; 5.0 s | 1.4 s; 1.5 s |
| 21 mixed liars, with a consensus stall of 2 to 3 s at the onset | 7.4 s; 59,109 refused | 3.0 s; none |
| 5 s pause, refused | 21,989 | 0 |

## Wrong guesses

- **One timeout per failover.** A busy gateway overflowed to its nearest links, which had frozen with its own validator, and found each by
  another timeout. The model hardly showed it; hosts did.
- **A refusal should cut the window to what the validator held.** After a stall that is nothing, and regrowth took seconds. A floor of
  1/32 of the window instead sent each envelope six times in a small cluster, whose units are large. It now keeps a quarter per pause.
- **Every receipt is a latency sample.** After a restart, resumed envelopes were final before they were sent. The timeout fell below
  the latency on `global`, honest links were blamed, and 671 instructions were refused.
- **More links drain a backlog.** They do after a stall, but at 1.2 times overload they cut throughput from 158,000 to 130,000/s.
  Block fullness, which liars cannot set, now tells the two apart.
- **Full blocks always justify a longer timeout.** Slow rounds fill blocks too. A factor of 2 from fullness 0.6 on raised mixed liars on
  `global` from 3.8 to 4.1 s (mean of four seeds), so the full factor now needs a backlog report.
- **Earlier loss detection,** as soon as a copy sent T / 8 later was final, changed windows by at most 5%. Starting an ordered gateway's
  search at a distant link, and suspending the budget in a full cluster, gained nothing either.
- **A link that refuses at once needs no suspicion.** A simulator seed had a primary that refused at once, while the gateway had no receipt for its
  revocation. No envelope was ever late, so no other stream opened. Any link that gets an envelope after T now streams too.

## Flush interval

Collecting instructions for fullness² × L / 8, in place of 4 ms, raised the model's throughput at an offered 170,000/s from 142,000 to
151,000/s, with half the requests.

## Detecting overload

On hosts at 3 times the capacity, with 4,500 gateways at 109/s each, `submit` accepted nearly everything for 17 s, and their p99 was 35 s.
The likely causes: the onset looked like a stall, which suspended the rule, and a burst of receipts made the backlog shrink in some
periods. A pause and an overload differ in that a paused gateway's backlog is a few seconds of its *usual* rate. So the rule now compares
with 30 s of receipts around a stall, and acts at once on confirmed refusals. In the model of that load, with queues of three units, the worst
window fell from 23.7 to 12.7 s and rejected copies from 30 to 18%. Suspending trials in a full cluster then cut the p99 from 10 s on from
5.7 to 4.1 s. A timeout of 1.2 L + 200 ms, in place of 1.5 L + 100 ms, gained 150 to 250 ms under faults on `global`; the tables above predate it.

On hosts the same load then gave 240,000/s and 3.8 s from 10 s on, but members within their share had 11,699 refusals, and the two busiest
gateways were refused at 220,000/s. So the quick rule now needs refusals, from more links for a busy gateway. After a power loss of all,
87,000 were refused and standbys reconnected during the recovery; the allowance now lasts twice the outage, and standbys wait. Cold validators
finished only 50 to 100 handshakes per second, so a gateway now spends one. These
last changes were checked only in the model.

## Failover in a slow cluster

With mixed liars on hosts, the first seconds' p99 was the median plus 1.9 s. When rounds slow down, every gateway searches and gives some
envelopes to liars, while the timeout grows with the latency. Full model, 300 ms rounds for 4 s:

| Design | Worst window (ms) | Duplicates |
|---|---|---|
| No liar | 2,230 | 17% |
| Before | 3,230 | 16% |
| New envelopes stay at a late primary that answers | 3,390 | 18% |
| No resend budget | 3,160 | 17% |
| No budget, and T at most 1 s | 2,940 | 27% |
| Resend from every unproven link after 600 ms | 2,950 | 23% |
| **The same, only for what was sent before a search ended** | 2,930 | 21% |

The last rule is off in a full cluster, where it doubled the light members' p99. With validators that do not skip duplicates, it costs about 0.4 s
when rounds slow down without a fault.

## Weak at that point, in the model

- Mixed liars on `global` (rounds of 215 to 260 ms) give 3.5 to 4 s, and forged copies there 3.1 s. On `atlantic` the worst member has 2.2 s.
- A liar that serves just within the timeout keeps its gateways, at about 1 s.
- At 3 times overload, throughput is 123,000/s against 155,000/s at 1.2 times; it was the same with failover switched off. What the
  busiest gateways accept before they detect the overload waits 30 s or more.
- A gateway all of whose seven links censor needs about 6 s.

## Cold validators

The model gained validators with the handshake rates and round times of [cold hosts](startup.md#a-cold-cluster). It then reproduced their
result. Windows from the first quorum, two or three seeds, with 1,800 to 3,000 gateways; each row includes those above.

| Change | Window (s) | Refused |
|---|---|---|
| None | 5.1, 5.9 | 442, 415 |
| Handshakes in proportion to the backlog, in place of the outage mode | 4.4, 4.4 | 421, 556 |
| Shorter backoff for a large backlog; late links stay in use while none is ready | 4.3, 4.0 | 0, 436 |
| Unproven links take a share of the backlog | 3.5, 3.3 | 2, 13 |
| Started handshakes first; `UNAVAILABLE` does not shrink the window; a slow first receipt is no overload | 3.1, 3.3, 2.9 | 0 |
| An initial latency of 1,100 ms | 3.0, 3.1, 3.0 | 0 |
| No standbys for 6 s; parallel handshakes from 256 envelopes, not 16 | 2.8, 3.3 | 0 |

The model does not charge handshakes against a cold validator's other client work, so it underrates the last row. With validators
three times slower than warm ones, sending new envelopes first cut the window after a power loss from 5.0 and 5.6 s to 4.4 and 4.3 s. Deferring
envelopes that were not yet late made the cold start worse, and limiting the backlog to a part of each window gained nothing.

## Lies with a slow onset

With rounds of 700 ms for 5 s, as on 150 hosts, gateways took their backlog for overload and refused about 5,000; counting slow blocks as a
disruption ended that. A linear fit over 25 runs with random combinations gave these gains, of a 6.5 s window: 0.3 s for not doubling
the timeout's bound, 0.27 s for resending overtaken envelopes after 600 ms, and 0.24 s for giving no credit for ambiguous copies. On 64 hosts with 21
forkers and a stall of 2 s, the first second's p99 fell from 6.4 to 2.7 s at an equal median, one run each.

On 150 hosts the rounds then took only 200 to 280 ms, which was no disruption by that rule. The window was 4.6 s at a median of 2.3 s, and
three members with busy gateways refused 7,074 instructions. The model gave 3.4 to 3.5 s for such rounds, and rarely a refusal, so the cause is
inferred. A slowdown by 2.2 times at the usual throughput now counts too, and late links keep their windows and take overflow. Together that
gave 3.2 to 3.4 s, and took 0.4 s off the window after a stall of 3 s.

**Mixed lies on `global` still miss 3 s:** 3.0 to 3.3 s over four seeds, and 3.5 s with 150 validators. An envelope at a censor needs the
timeout of 1.05 s and then 1.5 to 1.95 s in rounds of 260 ms, and 0.9 s more if a valid copy that is never ordered holds it. Without such
copies the window is 2.8 to 3.1 s. Against 3.2 to 3.4 s at the time, none of these was kept:

| Option | Effect |
|---|---|
| Two copies of every resend, and a timeout of 600 ms on suspect links | 0.1 s less; 35% more duplicates; 0.6 s more with validators of 0.1.0 |
| Two copies of every envelope on an unproven link | 0.1 s more |
| Overflow to the link with the shortest estimated queue | None |
| A bound of 8 or 9 blocks in place of 12; a smaller margin in the timeout | Under 0.1 s less; up to twice the duplicates |
| A resend budget of 0.5, 1 or 6 timeouts | None |

## The model's overload

Its test allowed 75% of the capacity at 3 times overload. The cause was in the model's validator, which alternated among members for each
envelope and so split the runs that a real one merges. With whole runs the capacity is 170,000/s, and overload gives 171,000 to 190,000/s.
