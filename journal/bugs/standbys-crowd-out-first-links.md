# Standby links crowded out the first links of a cold start

**Found by** reading the samples of a cold start on 64 hosts, whose p99 was above 3 s for 14 s after the quorum.

**How it showed.** The validators accepted 50 to 60 connections a second each for 20 s, up to seven per gateway, while their client loops got only 0.33 cores. Ten seconds after the start, some gateways had four handshakes
and no link. The median validator used 30% of its credit window and streamed to 57 gateways, against about 500 at the 90th percentile.

**Cause.** Standbys waited for only 6 s after an outage, and not at all once an envelope was late or lacked credit, which holds for nearly every gateway then. The handshakes that had lost the race for a gateway's first link stayed in their queues.

**Attempt, which was undone** (`73162cca`). For 25 s after an outage, a gateway that is not busy opens no standby. One with under 20 instructions, per second or waiting, also closes its other handshakes once a link serves it, except that to its home. A timeout without
receipts, or a claim of overload, ends that. The outage itself no longer counts towards the wait before such claims are believed.

In the gateway model, with a queue that drops closed handshakes and half of the usual handshake rates, as the p99 in seconds of the worst 10 s from the quorum, for two seeds:

| Links during the warm-up | Cold start | Handshakes per gateway in 20 s |
|---|---|---|
| Seven | 4.7, 5.6 | 6.1 |
| Two | 4.7, 5.4 | 2.9 |
| Two, and close the other handshakes | 4.5, 5.1 | 2.3 |
| **One, and close the other handshakes** | 4.2, 4.3 | 1.9 |

With the committed model, three seeds of `submitAsync` went from 3.24, 3.62 and 3.57 to 3.31, 3.56 and 3.38, and the backlog of a power loss from 11.9 to 11.7 s. That model charges no handshake to the client loops.

| Not kept | Result |
|---|---|
| One link for busy gateways too | 6,229 refusals after a power loss beside liars |
| One link up to 100 instructions | 3.60, 3.50 and 3.40 |
| A second link after a grant of 300 ms, or a round trip of 400 ms | No gain |
| Overdue instructions that can still keep 3 s go before older ones | 0.27 s less from the quorum, and 0.25 s more for the backlog |

On 64 hosts, one run each, with the same compiler options, but with other changes between the builds:

| Cold start | Worst window from the start (s) | Refused | Connections per validator after 20 s | Gateways' warnings after 10 s without a receipt | First second with a p99 under 3 s |
|---|---|---|---|---|---|
| Before | 14.7 | 429 | Median 870 | 1,393 | 17 |
| After | 16.3 | 7,049 | Median 303 | 859 | 15 |

**So it saves handshakes, but shows no gain in the worst window.** Since it also has a cost, it was undone. Runs before it had 429 to 218,480 refusals, with three sets of compiler options. A power loss had 21.0 s and 142,933 refusals, against 23.3 s and 237,587 with other options.
Gateways still waited 10 s for a first handshake. A saturated event loop gives new handshakes only a quarter of their wait (`FairExecutor`), which is the next thing to try.

**Cost.** A failover in those 25 s needs a handshake. Beside liars that stay up during the outage, the backlog of a power loss took 0.04 to 0.6 s longer.

**Left.** The hosts lack CPU time for about 25 s, of which the compilers take 1.15 cores, so a start still misses the promise. Liars that stay up during an outage, and claim an overload, make gateways refuse a quarter of its backlog in the model, before and after this change.
