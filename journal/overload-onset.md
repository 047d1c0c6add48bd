# The onset of an overload

**[Credit](credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

## Problem

When the load on 64 hosts rose from 40,000 to 264,000/s, the cluster finalized 100,000 to 160,000/s for about 10 s before it reached 230,000/s.
Members within their share had 11,700 refusals and a p99 of 3.2 s.

## Wrong guesses

| Guess | Result on hosts, one run each on different hosts |
|---|---|
| The merge delay starts too late | A time constant of 1 s instead of 3 s gained nothing: the worst window went from 141,000 to 131,000/s. It stays. |
| Units are too small | 192 KiB raised the later rate to 260,000/s, but the worst window was 135,000/s. |
| Units carry too many signatures | 141,000/s with a limit of 128. |
| The busiest gateways open links too slowly | The lab's burst is uniform, so no gateway is busy. |
| New pages of the log are slow | They cost 0.15 cores, but hosts without that cost had nearly the same onset. |

## Cause

Latency jumps above every gateway's timeout, so all 9,000 search at once. A search changed the link every 25 ms, which at 15 to 35
instructions per second is every request. Nothing merged, so each instruction cost three times the signatures, rounds stayed slow, and the
searches continued. The gateway model reproduced this once it had the merge delay, the signature budget and a limit on verification.

## Decision

1. Under high load, a gateway stays on one link for 1 s.
2. A gateway whose request rate has tripled sends one request per 100 ms. This needs no block, so it acts in the first second.

Worst window in instructions per second, and refusals within the share; one seed at a tenth of the size. The model was refined between
the two tables: in the second, a request costs one signature check.

| Model | Uniform, 1.2 times | Zipf, 3 times | Uniform, 3 times |
|---|---|---|---|
| Before | 102,000; 17,090 | 185,000; 11,560 | 147,000; 32,186 |
| 1, when blocks are 60% full | 178,000; 1,013 | 224,000; 2,098 | 178,000; 13,689 |
| 1, when they are 40% full | 237,000; 0 | 242,000; 240 | 193,000; 8,471 |
| 1, by their rate (kept) | 251,000; 0 | 250,000; 158 | 198,000; 5,815 |

| Model | Uniform, 1.2 times | Zipf, 3 times | Uniform, 3 times |
|---|---|---|---|
| 1 | 249,000; 0 | 256,000; 0 | 201,000; 3,988 |
| 1 and 2 (kept) | 255,000; 0 | 259,000; 38 | 249,000; 2 |

On hosts, these were measured only together with [flood pacing and the new unit limits](flood-pacing.md), one run each. The last three runs lack rule 2.

| Load | Finalized | p99 within the share | Refused within the share |
|---|---|---|---|
| 1.2 times the capacity | 204,000/s in the worst window | 2.0 s | 0 |
| 3 times | 249,000/s | 2.2 s | 0 |
| 220,000/s, all members | All | 1,134 ms | 0 |
| 250,000/s in batched envelopes, all members | | 1,383 ms | 5,680 |

Flooders can make the load look high. With rule 1 always on, the mixed lies' window grew only from 1,590 to 1,640 ms.

## Not kept

| Option | Reason |
|---|---|
| A timeout of at least 1.5 s under high load | Up to 6% more throughput. Always on, it doubled the window under censorship, to 2.2 s. |
| No further receipt streams under high load; a request per 250 ms after a backlog report | Under 5% each |
| Prefer home during a search | No gain |
| Refuse nothing until an instruction is 3 s old | No refusal within the share, but the others' worst window was 18 to 19 s instead of 9 to 14 s |

## Removed rules

Each older overload rule was switched off in turn.

| Rule | Without it | |
|---|---|---|
| Refusals also cut the windows of idle links | 2% more throughput | Removed |
| Overloaded after 1 s with confirmed refusals | The worst window above the share is up to 3 s longer. With it, a gateway within its share was refused while its oldest instruction was 1.7 s old. | Removed |
| The request interval grows with fullness | Twice the requests, and a settled p99 of 4.3 s instead of 1.5 s | Kept |
| Overloaded at once above 30 s of receipts; the limit of four units | A worst window of 18 and 20 s instead of 10 s | Kept |
| The pauses and the request interval after refusals | No clear change singly; the worst member was 0.1 to 0.5 s slower without two of them | Kept |

## Still open

At three times the capacity, the model still refuses up to 0.005% of the instructions within the share at the onset, and the worst such
member's p99 is 3.0 to 3.6 s (three seeds). The run on hosts had neither.
