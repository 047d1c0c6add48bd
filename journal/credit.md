# Credit

Validators grant credit, and gateways sign only against it. [The asynchronous client](#the-asynchronous-client) is the product, and
[What remains now](#what-remains-now) lists its misses. [batch-interval.md](batch-interval.md) continues it for a shortage of CPU time.

**The sections from "The design" to "What remains" describe a synchronous client that it has replaced.** That client ended the collapse under overload, but it refused
instructions in slow rounds, which release 0.3.0 does not. "The patch" there is `journal/credit-client.patch` of commit `5d2f49e1`, from which the product grew.

## The problem

Four validators shared two cores, and 1,200 gateways offered 14,000/s from five others (`scenarios/overload/cpu-saturation.json`). With
0.3.0 the median latency was 21 s, although an accepted envelope reached its checkpoint in 0.29 to 0.36 s. Between 3 and 26 MiB waited in the client sockets, and
the client event loops were runnable but not running for 87% of their busy time. Gateways signed 247,000 instructions while 73,000 became final.
The wait is where no admission rule looks, and signed work cannot be refused.

## The first prototype

`credit-prototype.patch` applies to `d6b489f`, and `credit-prototype-runs.txt` has its runs. Every instruction waited for a grant, and was refused
after 1 s without one, so `submit` was asynchronous. The window was max(512, 1.25 s of the own rate + 0.5 s of the mean rate), with a quarter of that for unused grants and the queue.

| Case | 0.3.0: p99 in s; final/s | Prototype |
|---|---|---|
| `cpu-capacity` | 30.8; 1,990 | 2.2; 3,609 |
| `cpu-saturation` | unfinished; 2,907 | 2.3; 6,206 |
| `cpu-jump`, two runs | unfinished; 7,682 and 4,280 | 2.1; 12,457 and 2.0; 17,683 |
| `cold-overload` | unfinished; 3,615 | 2.5; 5,718; 6.5% of light members refused |
| `link-limit` | unfinished; 554 | 4.1; 2,840 |
| `slow-disk` | 8.7; 3,997 | 2.6; 1,999 |
| Model, jump to three times the capacity | 7 to 8; 301,000 | 2.3; 271,000 |

It refused without any overload: over 80% during a pause on real processes, and in the model 6.7% at a cold start, 6.4% after a power loss, and 27% under mixed lies on `global`.
Its simpler failover was 0.4 to 1.8 s slower under lies.

| Removed from the prototype | Effect |
|---|---|
| The window | Slow CPUs: 4.9 to 14.4 s |
| The intake limit | `cpu-saturation`: 2.3 to 4.7 s; 6,206 to 3,723/s |
| The order of members | Heavy members got 5,136 to 8,122/s in place of 5,676 to 6,402/s |
| The minimum grant; batching | The jump's rate fell from 271,000 to 175,000; to 173,000 |
| Isolation from unused grants | With f hoarding members, 58% refused |
| Distrust of remote grants | Overload with censors did not finish |
| Demotion of late links | 8% to 126% duplicates with censors |

Not built: CoDel on the queue, which showed no delay; a certified congestion signal, because consensus looked healthy; a default expiry, because an
expired instruction must still be ordered; forwarding by the home validator, because liars set the number of links.

## The design

`submit` must stay synchronous, and may refuse only for overload. So the gateway must know of an overload before it accepts an instruction.

- **Standing credit** reserves nothing, so ordinary traffic waits for no grant. Grants are counted only during a shortage.
- **The validator tells overload from a pause** (`OverloadDetector`). It sees all units, so it knows whether the cluster has ordered less than usual.
  While that deficit lasts, it says `SCARCE` and not `OVERLOADED`.
- **The router signs an envelope when it first sends it.** Unsigned envelopes wait in the router's present queue, so loss detection and failover stay as they are.
- **An overloaded gateway keeps 1.6 s of its receipts open.** It first asks all links, and one offer of standing credit refutes the claim.
- **An overdrawn connection is suspended below TLS.** A gRPC stream that is merely not requested would hold 2 MiB that no budget counts.

## Each step

Model figures are for 64 validators with the production `SubmissionQueue`, seed 1, as the worst 10 s p99. Refusals are counts within the share, at a tenth of the load. Real runs
had seven cores of a busy machine, one run each. Several rules changed between some runs; those rows name all of them.

| Change | Case | Before | After |
|---|---|---|---|
| A window twice as large without overload, and a higher floor of the gateway's limit | Slow rounds; mixed lies on `global` | 1,017; 1,746 refused | 0; 0 |
| Keep the merge delay during a shortage; the run without it paced at 200 ms | Jump to 3× | 99,000/s | 195,000/s |
| Judge the loop probe by its age at each unit, not by a mean of samples; streams share the standing credit | `cpu-saturation` | 26.9 s; 5,410/s | 5.2 s; 9,113/s |
| Bound the exemption of runs in the merge delay; claim overload per member | Jump to 3× | 72,846 refused | 11,591 |
| A reserve for the own member; poll the links before refusing | The same | 11,591 | 28 |
| Poll unused links too; standing credit refutes a claim | Liars that claim overload, `global` | 875 refused | 0 |
| Poll once per second, not for each waiting envelope | 1.2× | 107 requests per 100 instructions; 163,000/s | 48; 173,000/s |
| A surplus of ordered instructions offsets later slow rounds | `link-limit` | No refusal for 13 s; unfinished | 10.6 s |
| Slow blocks of an overload get 0.4 of the weight, and their whole gap | The same | 10.6 s; 2,082/s | 7.7 s; 2,681/s |
| One base cost in the window in place of two | The same | 7.7 s; 2,681/s | 4.5 s; 2,533/s |
| Trust old standing credit during a failover | Mixed lies on `global`, 12 seeds; 3.17 s without credit | 3.30 s | 3.15 s |
| The limits of a surge after a pause | 6 of 16 frozen for 5 s; 8.38 s without credit | 8.73 s | 7.63 s |
| An intake of 1.2 units in place of 1.5; a smaller bonus for the own member | 3×, uniform: the worst light member | 3.42 s | 2.60 s |

Wrong guesses:

- The first prototype gained from dropping the merge delay. With the production queue that halves the capacity, because grants from several validators split each gateway's run.
- A moving average of event loop delays needed 9 s to show the overload: a loop whose iteration takes seconds yields few samples.
- Bounding the unsigned queue by what was recently *sent* counts the standing credit that went into socket buffers. Receipts do not.
- A lower limit does not lower the latency when CPU is short. With 1.5 s in place of 2.1 s of receipts, among other changes, `cpu-saturation` went from 5.3 s and 8,629/s to 8.4 s and 6,010/s.
  The next run with 1.5 s gave 4.2 s and 8,453/s, so much of that was noise.
- Counting `OVERLOADED` refusals as claims, with frozen links as silent, refused instructions after a pause.
- Letting any `SCARCE` from a proven link refute a claim left heavy gateways unlimited at 1.2×: 15 s.
- Pacing at 100 ms after a stall gained at most 0.24 s. A timeout of 2 s after it gained 0.1 s. Neither was kept.

## Results with the patch

The constants still changed between these runs. None meets 3 s. `cpu-saturation` and the first `slow-disk` run were mostly below it after the onset.

| Real processes | 0.3.0: p99 in s; final/s | Credit |
|---|---|---|
| `cpu-saturation` | unfinished; 3,154 | 4.2; 8,453, and last 4.7; 8,064 |
| `link-limit` | unfinished; 920 | 4.5; 2,533, and with a window of 0.9 s 6.5; 2,300 |
| `slow-disk` | 6.0; 3,946 | 4.0; 3,921 with two base costs and 1.1 s, and 5.6; 2,697 with one and 0.9 s; last 5.6; 3,185 |
| `faults-in-turn`, with its 5 s pause | 5.2; nothing refused | 5.3; nothing refused |
| `cpu-capacity` | 27.8; 2,643 | Not run |
| `cpu-jump` | unfinished; 4,994 | 5.2; 14,247; 1.8% of light members refused, against 3.4% |
| `cold-overload` | 35.4; 6,324 | 25.2; 5,261; 15% of light members refused, against 1.8% |

| Model: worst window; settled p99 in s; lowest rate in 1,000/s | The client of 0.3.0 | Credit |
|---|---|---|
| Standard load | 0.43; 0.40; 39 | 0.45; 0.41; 39 |
| Burst to 1.2× | 5.2; 1.4; 253 | 2.3; 1.7; 229 |
| 1.2×, Zipf | 3.6; 2.1; 181 | 2.9; 1.9; 168 |
| Jump to 3× | 14.4; 2.9; 232 | 5.4; 2.6; 250 |
| 3×, uniform | 10.2; 3.4; 173 | 4.5; 3.0; 187 |
| 3×, Zipf | over 30; 3.4; 183 | 25.4; 2.5; 187 |

In the model, half of the heavy members ignored credit and got 52% of the heavy members' receipts; the light members lost nothing. With f members hoarding grants
and f validators frozen, nothing was refused and the latency did not change. Hoarders during a jump to 3× lowered the rate from 265,000 to 215,000/s.

## What remains

1. **Slow rounds refuse.** Without duplicate skipping, rounds of 215 ms refused 2,010 instructions and mixed lies on `global` 501. Probably duplicates count as a surplus, so the
   detector sees a surge. Earlier versions with a larger surge window refused nothing in these cases with duplicate skipping.
   Ignoring a surplus of up to 50%, and requiring 10 waiting units in place of 3, cut later counts from 2,927 and 1,489 to 1,956 and 139. So that is not the whole cause.
2. **The onset.** A synchronous `submit` accepts everything for the 0.5 to 1 s until the gateway knows. That backlog takes 4 to 5 s at three times the capacity, and over 20 s for the
   busiest gateway of a Zipf load, because its member is served last. Serving old requests of heavy members first is untried.
3. **The window has one target latency.** A slow disk needs a larger window than a narrow link. Only the send queues can tell the two apart.
4. **Clients without credit** are suspended only with the patch. They then get no refusals: with half of the heavy members on such clients, the worst window was 17 s.
5. **Tests that fail with the patch:** those of item 1; `SlowClusterRefusalTest`, by 100 ms; and, depending on the constants, the cold start, `busyGatewaysSpreadOverNearValidators` and one seed of the jump.
6. Not built: one batched envelope per grant for a slow key; new instructions ahead of a pause's backlog; members that hoard credit in the lab; the TypeScript client.
   `SendWindow`, `CongestionMonitor` and fullness remain.

The patch also runs the gateway model on the production queue. That alone takes the pause of 6 of 16 validators from under 8 s to 8.38 s with the client of 0.3.0,
so the model's own queue had hidden a miss.

## The asynchronous client

A synchronous call must decide before the gateway can know of an overload. So `submitAsync` numbers an instruction only when a link has credit for it.

- **Timely instructions go first.** An overdue one may use only credit that came promptly. The time of detection then decides only when the overdue are refused, not what is accepted, so
  detection can be slow and careful. It also keeps new instructions from waiting behind the backlog of a pause.
- **Refusal needs a wait and a majority:** 700 ms without a link, most statements `OVERLOADED`, and no unused standing credit. One rule on the growth of the backlog covers what validators cannot see.
- **Deleted:** `InFlightLimit`, `CongestionMonitor`, the adaptive part of `SendWindow`, backlog reports with `BacklogDetector`, and every decision by "the cluster is full". Fullness remains for batching and
  the timeout, because both were fitted on hosts at 220,000/s without a shortage. Loss detection and the link pool remain.
- **The durable gateway** refuses before its commit by the in-flight limit, like `submit`. `nauset submit` stays on `submit` and `waitForCapacity`: it must number lines in order, and should wait rather than fail.
- **An expired grant is honored.** The validator remembers the highest limit that it promised, so a slow key's envelope needs no new credit. While a key is slow, nothing more is admitted, and the next envelope takes all that waits.

### Each step in the model

64 validators, seed 1, the worst 10 s p99 in seconds. Most runs after the third row lasted 20 s from the onset in place of 40 s. Slow-round cases vary by about 10% with any change.

| Change | Case | Before | After |
|---|---|---|---|
| The asynchronous call, with timely instructions first | Jump to 3×; 3×, Zipf; burst to 1.2× | 5.4; 25.4; 2.3 | 3.5; 2.7; 3.2 |
| Delete the adaptive windows; a light member is told of an overload after 10 units of waiting (now 1 s), not 2 | Jump to 3× | 3.5, 145 refused | 4.0, none |
| No cut of a late link's window | Pause of 6 of 16; mixed lies after a stall | 8.7; 5.1 | 7.9; 4.2 |
| A window of 8 units per link in place of 4 (now 6; 16 helped liars) | Slow onset of lies | 10.3 | 5.9 |
| No weight for the own member among granted envelopes | 3×, uniform, settled | 3.2 | 2.4 |
| Initial credit is a stream's share of the window, not a unit, and a surge distrusts old credit | Jump to 3×; 3×, uniform | 4.7; 4.5 | 2.3; 2.4 |
| Ask more links by the time without progress, not by the instruction's wait | Pause of 6 of 16, three seeds | 8.1 | 7.8 |
| A timeout of 2 s while most links state a shortage | The same | 8.2 | 7.3 |
| Twice the usual rate is no surge yet; 1.5 times was | Slow rounds, duplicates not skipped | 69 refused | 0 |
| A queue of 2.5 units at the usual load in place of 5 | Slow onset of lies | 8.4 | 6.7 |
| Overdue after 600 ms under overload, with the other changes of that step | Jump to 3× | 2.3 | 1.9 |
| Resends wait for a grant instead of going to a suspect | 3× with 21 censors, settled | 12.9 | 2.1 |
| Unused standing credit refutes the claims | Liars that claim an overload | 281 refused | 0 |

| Real processes, one run each | Case | Before | After |
|---|---|---|---|
| An intake of 0.17 windows in slow rounds | `link-limit`, worst window | 4.4 | 4.0 |
| Overdue after 600 ms under overload | The same | 4.0 | 3.5 |
| 0.6 of the window while the uplink is full | The same | 3.5; 2,335/s | 2.5; 2,243/s |

On 64 hosts, the first version (`54ea7e79`) took 600,000/s with 224,000/s final and a worst window of 3.27 s; members within their share lost 0.04%. A pause of 5 s refused nothing. It showed four faults:

| Observation | Cause | Change |
|---|---|---|
| The tail under overload belonged to members whose validator was 15 to 80 rounds behind | It kept granting, and streamed late receipts | `LAGGING` |
| Mixed lies refused 16,349 | Slow rounds made the event loops late, which cancelled the detector's deficit | The deficit counts regardless, and a large one for longer |
| About 300 overdrafts per validator in a failover | A new stream started with a lower limit than an earlier status had promised | The connection remembers its promise |
| With 300 Mbit/s and 21 killed, only 12,600/s were final | The latency was 2.4 s without a queue, so a window of 1.1 s shrank to its base | The window holds 2.2 s of the usual rate |

The simulator found a fifth (seed 360): a faulty link with unlimited credit took every resend in the same step, so the honest links, which lacked credit, were never asked.

Wrong guesses:

- Treating `SCARCE` like an overload in the choice of links delayed a cold start by 0.25 s. Only the longer timeout helped.
- Collecting for 250 ms as soon as an overload is suspected took payroll files from 0.47 to 0.63 s. A timeout of 2 s from then on took mixed lies at 150 validators from 2.0 to 2.3 s, because slow gateways surge by chance.
- Halving the least standing credit did not shorten the onset of `cpu-saturation`: 3.9 and 6.9 s before, 4.5 and 5.4 s after. Neither did granting nothing while an event loop's probe is pending.
- A window of 1.4 s did not raise the rate of `slow-disk`: 3,536 to 3,440/s.
- Sending no probe away from a link that states `SCARCE` saved 2 points of duplicates, but would let a liar hold an envelope for ever.

### Results

| Model, 40 s from the onset: worst window in s; lowest rate in 1,000/s | The client of 0.3.0 | Credit |
|---|---|---|
| Jump to 3×, three seeds with credit | 14.4; 232 | 1.9; 244 to 250 |
| Burst to 1.2× | 5.2; 253 | 1.9; 218 |
| 1.2×, Zipf | 3.6; 181 | 2.0; 180, and with `submit` 3.05; 179 |
| 3×, Zipf | over 30; 183 | 2.1; 199 |
| 3×, uniform | 10.2; 173 | 2.2; 199 |
| Pause of 6 of 16 for 5 s | 8.4 | 6.9 |
| Slow onset of lies | 7.6 | 6.0 |
| Mixed lies on `global` | 2.9 | 3.1 |

No member within its share was refused in these. With half of the heavy members ignoring credit, those got 52% of the heavy members' receipts, but the worst window of all members was 23 s.

Real processes had one run each, on ten cores of a machine with a load average of 60 to 130, at different commits. They were not alternated with 0.3.0, whose figures are above.

| Scenario | p99 in s; worst window; final/s | |
|---|---|---|
| `link-limit` | 2.4; 2.5; 2,243 | |
| `slow-disk` | 2.7; 2.8; 3,536 | Before the second base cost |
| `cpu-saturation`, four runs | 3.1 to 5.6; 3.9 to 6.9; 7,327 to 11,851 | Nearly every second after the first five had a p99 under 2.5 s |
| `cpu-jump` | 4.9; 8.5; 5,654 | Load average 120 |
| `cold-overload` | 32; 32; 1,400 | Load average 120. 50,000 instructions were accepted before any rate was known; that window is now a quarter |
| `cpu-shortage` | 9.5; 10.1; 2,986 | Nothing refused. About 700/s were final during the shortage, and the p99 was 0.3 s two seconds after it |

No instruction was unfinished. `checks/promises/run fairness` passed three of five seeds on that machine, and a sixth run ended in an error of its checkpoint script. In the other two, the light member was refused.
The smaller cold window and a longer wait before a light member is told of an overload followed from that. With them, five of six new seeds passed. `cold-overload` still had 31 s and 1,243/s, so the window was not its cause, and `cpu-saturation` had 5.8 s, a worst window of 9.0 s and 6,472/s.

### What remains now

1. **The onset when CPU is short.** Standing credit lets each slow gateway send about ten single requests. They wait in socket buffers for 3 to 5 s, and timeouts add resends. Pushing the withdrawal
   of standing credit to all streams is untried.
2. **An overload from a cold start.** For 8 s a validator cannot tell it from the backlog of its start, so overdue instructions are admitted late. Admitting them only while timely ones are served is untried.
3. **Overload together with censors** that grant without limit: 16 s at the onset, then 2.8 s, and members within their share are refused.
4. **The backlog of a power loss** takes 11.8 s in the model, against a limit of 11 s. The onset of lies on slow rounds still misses 3 s.
5. **`submit` and the durable gateway** accept the first second of an overload.
6. **Several model tests are at their limits** (duplicates in slow rounds, the cold start), and any change moves them by about 10%. They need means over seeds.
7. `OverloadDetector` counts duplicates as load. Final entries would not, but they show a narrow link's overload late.

## The window at slow rounds and at high rates

Both problems appeared only on 64 hosts; [host-runs-0.4.0.md](host-runs-0.4.0.md) has the runs.

| Problem | Cause | Change | Result |
|---|---|---|---|
| With 21 validators frozen, 163,000 instructions of the standard load were refused | The window held 2.2 s of the usual rate, divided by the full committee. At a latency of 2 s that is less than the load, although admitting less could not shorten the rounds | While rounds are slow, it holds 6 s of the usual rate, up to 1.6 MB | No refusal in the next runs, whose rounds were also faster, so its own gain is unknown |
| Of 400,000/s, only 202,000 became final, with units a quarter full | Large units made 54 of 64 uncapped uplinks look full, which cut the window to 0.66 s of the final rate at a latency of 1.3 s | A full uplink removes only the base cost. The small intake and the slow averaging apply only to slow rounds | 263,000/s on other hosts, together with other changes |

At 329,000/s every validator still named its uplink as the limit, while its host was at 3.4 to 3.7 of 4 cores. The estimate cannot tell a full link from a sender that lacks CPU time.
