# Less work for the slowest needed host

## Problem

With exactly q honest validators, every round and every checkpoint waits for the slowest one ([where the time goes](where-the-time-goes.md), cause 4). These are the cores of 64 four-core hosts at the standard load,
as time running + time runnable but waiting. The slow host had lost 1.1 cores to other tenants.

| Threads | Median host, no fault, release 0.4.0 | Slow host, the same run | Median host, 21 killed, `074c2f86` |
|---|---|---|---|
| Signature checks | 0.37 | 0.36 | 0.44 + 0.71 |
| Peer loops | 0.29 | 0.33 | 0.25 + 0.41 |
| Consensus | 0.23 | 0.32 | 0.18 + 0.22 |
| Client loops | 0.14 | 0.14 | 0.32 + 0.59 |
| Critical workers | 0.14 | 0.19 | 0.07 + 0.11 |
| The optimizing compiler | 0.8 for the first 50 s of load, then 0.2 | The same | 0.23 + 0.17 |
| The hosts' virtual network | About 0.8 | | 0.75 + 0.67 |

The slow host's consensus thread was inside a step for 86% of the time, against 33%, and its units took 52 ms from creation to broadcast, against 9. Checks, client loops and the broadcast of its own payloads
are about half of a validator's work, and the only part that another validator can do in its place.

## Decision

`LoadShedding` has two levels. At the first, a validator checks no assigned unit, and no payload before its vote. A heavy unit of version 4 waits up to 1 s for attestations. Peers replace the validator
in their rings at its notice, or in release 0.4.0 after 300 ms without an attestation. At the second level it also answers each request with `LAGGING` and no credit, which released clients obey by choosing another primary. It still
grants what a gateway asks for, so nothing is refused.

| Question | Rule | Reason |
|---|---|---|
| Is it short of CPU? | Beacon tasks take over 12 ms on average, until their result | Their work is constant, the time includes steal and two hand-offs, and no peer can raise it |
| Is it slower than others? | Over 35% of the peers' shares arrive before its own is signed, or its checks pause its units | By the triangle inequality, distance makes no share early. An average host has 11% |
| How many may shed? | The f / 3 with the longest task times, by their notices | Beside f faulty validators the others then check 64% of the signatures, not 53%. An overload of all cannot cascade |
| When do gateways move? | Over 70% of the shares are still early 1.5 s later | A gateway that moves meets a censor one time in three |
| When does it end? | One level per 30 s without evidence | Shedding removes its own evidence |

## Simulation

64 validators on `atlantic`, the 21 best-connected crashed, 17,000 unmerged envelopes/s of 100 bytes, `--host-cores 2 --fixed-costs`, 3 s after 5 s of warm-up, one seed. Envelopes go directly to the validators,
so only the first level has an effect. Figures are p50 / p99 in ms. `39d54173` made the model's consensus thread take 256 messages per step, like the real one. A host whose thread is saturated then falls behind, which the earlier model hid.

| Slow hosts | Model | Version | Without shedding | With it |
|---|---|---|---|---|
| One, 3 times slower | Earlier | 4 | 1,456 / 1,894 | 684 / 913 |
| The same | Earlier | 5, always staging | 2,580 / 4,067 | 1,454 / 1,776 |
| None | Earlier | 5, always staging | 910 / 1,076 | 910 / 1,076 |
| Five, 3 times slower; only four shed, by the first rule | Earlier | 5, always staging | 7,258 / 10,018 | 3,049 / 6,369 |
| Twelve; six shed | Earlier | 5, always staging | 6,930 / 15,179 | 7,344 / 12,304 |
| One, 3 times slower | Present | 4 | 10,518 / 11,526 | 4,698 / 5,648 |
| Five, 3 times slower | Present | 4 | 12,566 / 14,811 | 5,222 / 6,541 |
| One with 0.75 cores | Present | 4 | 5,246 / 7,012 | 1,789 / 3,176 |
| One, 3 times slower | Present | 5, always staging | Not run | 8,044 / 9,838 |

With 22 validators, 6,000/s and one host with 0.5 cores, on the present model, these are the worst windows in ms:

| Seven validators | Version | Without shedding | With it |
|---|---|---|---|
| Crashed | 5, always staging | 4,206 | 2,529 |
| Flood signatures, and attest nothing | 4 | 4,263 | 1,042 |
| The same | 5, always staging | 24,412; 2,196 unfinished | 24,281; 1,908 unfinished |

In the last row no quorum needs the slow host, and the p99 of the finished envelopes is 0.7 s. The others are probably those that the run goes on submitting to that host. With 1,000 production gateways,
4,000/s and staging on demand, all finished: the worst window was 1,960 ms either way, and the worst member had 3,891 ms without shedding and 2,975 with it.

## On 64 hosts

Each row is one run, with other changes too, so none shows the gain of shedding by itself.

| Run | Build | Worst window; settled p99, ms | Shedding |
|---|---|---|---|
| 21 killed | `074c2f86`, the first rule | 3,521; 2,975 | The slowest host began 25 s late |
| 21 killed beside a validator with 1.5 cores | `10bd417e` | 3,391; 1,649. Nothing refused | It shed checks after 2 s and gateways after 4 s, and never lagged. It lost its slot twice, for 3 s each, to seven hosts that were slower at that time |

The rest of both misses was a storm of resends. With the gateways' new failover and staging on demand (`444a8953`), 21 killed gave 1,234 ms at a steal of 0.8 cores.

At the onset of withholding, blocks still took 1.1 to 1.4 s from decision to share on the median host, because every validator checks the liars' unattested units after their ordering. Checks at nice -5 were not tried.

## What failed

| Attempt | Result |
|---|---|
| No message: count the peers that send shares but no attestations, and take f silent ones for faulty | In a saturated cluster of ten, five validators began within the 800 ms that this took to show. They then took one another for the f faulty ones, and four went on shedding |
| To prevent that, shed only if nearly all shares are early: 69% with 43 alive | On hosts, the validator that was on 26% of the critical path had 52%, and began 25 s late. The next four had 39 to 59%, and the median one 11% |
| A task time threshold that rises with the number of shedding peers | Four of five equally slow hosts got a slot, and the fifth set the pace |
| The median of five task times | Not run. A CPU quota stops the process during a minority of the tasks, so it became a mean |
| Ranks without a margin | Equally slow validators displaced one another several times a second. A newcomer must now be 1.5 times slower |
| Moving gateways at 50% | Under a flood on hosts, validators with tasks of 15 to 23 ms reached 60%, and sent their gateways to peers that were as busy |
| No attestations while shedding | The checks that were already queued were wasted |

### Priorities

One fault-free run gave each host three options, by the bits of a hash of its index. These are the coefficients of a regression that controls for steal and speed, 40 to 65 s after the load began, with standard errors of 5 points (budget: 9).

| Option | From creation to broadcast | Time in consensus steps | Signature budget |
|---|---|---|---|
| Checks at nice 5 | -4% | -2% | -15% |
| Both compilers at nice 5 | +6% | +9% | -9% |
| One optimizing compiler thread in place of two | +12% | +18% | -14% |

The first 20 s, when every host was saturated, showed no gain either, and nice 5 halved the budget. The guess that the compiler should yield was wrong again: that only prolongs the time in slow code.

Those hosts group threads by session, so a nice value ranks a thread only against the rest of its process. The result differed under mixed lies, where all hosts were at 3.6 of 4 cores, and the slow hosts' consensus
threads were runnable for 85 to 100% of the time with 0.25 cores. One run each, for the first 18 s:

| Checks, client loops and the optimizing compiler | Round | Arrival to admission | Own pacing | Worst window | Refused |
|---|---|---|---|---|---|
| At nice 0, 2 and 0 | 393 ms | 105 ms | 36 ms | 12.8 s | 31,000 |
| At nice 10 | 238 ms | 14 ms | 97 ms | 10.9 s | 92,000 |

Nice 10 leaves a thread 5% of a core beside two busy processes of the same group, which would bring back [the frozen validators](bugs/busy-host-freezes-validator.md). So the pools of a round **rise to nice -10** instead, which ranks
them alike. That needs a privilege, which the systemd unit grants. Without it, as in the Helm chart, nothing changes.

A further run with mixed lies gave each quarter of the hosts one combination. The coefficients are for the 13 s after the onset, with standard errors of 5 and 13 points.

| | Time in consensus steps | Signature budget | Longest time from decision to share at the onset: median host; worst |
|---|---|---|---|
| Neither | | | 677; 1,484 ms |
| **The pools of a round at nice -10** | -23% | -33% | 529; 1,631 ms |
| Checks and client loops at nice 10 | -3% | -43% | 1,353; 2,737 ms |
| Both | | | 846; 2,465 ms |

So blocks do wait for checks at a fault's onset, when liars have just stopped attesting, and checks must not yield to the compiler. The lower budget is a cost: it times the checks with their preemptions.

### The order of checks

Ordered units wait while any assigned unit is queued. Two changes were simulated: alternating between the two queues, and flushing the attestation of a unit that is two rounds old within 40 ms. These are p99 in ms for 22 validators
with the round limits of 64, at 14,000/s, with seven that flood and attest nothing. No variant wins consistently, so none was kept.

| Cores; seed | Unchanged | Alternating | Early flush | Both | Ordered units first |
|---|---|---|---|---|---|
| 1.2; 1 | 6,971 | 5,693 | 6,033 | | 6,213 |
| 1.2; 2 | 9,502 | 5,627 | 5,836 | 10,371 | |
| 1.7; 1 | 2,032 | 2,199 | 3,078 | 3,452 | |
| 1.7; 2 | 1,672 | 3,631 | 1,638 | 3,096 | |
| 2.2; 3 | 1,249 | 1,170 | 1,199 | 1,191 | |

### Not changed

- **Pacing on unchecked signatures** cost the worst host 3% of its time with 21 killed, and the median one 0.3%. Under an unattested flood, pacing and pauses took 172 ms of a round of 444 ms, on a few hosts. Those now shed.
  In version 4 both rules stay, because they bound a flood. Version 5 bounds it by its pacer.
- **The consensus thread's profile** is flat, in a simulation of 43 validators: admission 19%, creation 14%, the status of each step 9%, and attestations, certification, ordering and execution 6 to 7% each. No part is worth more than 0.04 cores.
- **Scarce credit at a fault's onset** had four causes. Most hosts took their uplinks for full, which [forwarding](forwarding.md) decides, the [signature budget](bugs/stopped-creators-kept-their-signature-budget.md) was too small,
  [a flood passed for a surge](bugs/flood-passed-for-a-surge.md), and [the onset for an overload](bugs/onset-of-lies-passed-for-an-overload.md). On saturated hosts the budget is still only about 140 signatures, which rounds of 350 ms fill. The window was no cause by itself: with 21 killed it was 1.9 to 6 MB on the median host, of which at most 1.5 MB were used. It does shrink to 1.4 MB after a pause of over 1 s.

## Limits

- Clusters of under ten validators never shed. One of three would be a third of the capacity for gateways.
- More than f / 3 slow hosts gain nothing, because one of them keeps its work.
- f / 3 liars that send timely shares and false notices take all slots. Validators then behave as in release 0.4.0.
- A host that is too slow for the messages of a round alone still sets the pace.
- When a level ends, a host that is still slow takes 1 to 4 s to shed again.
