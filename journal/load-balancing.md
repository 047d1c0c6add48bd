# Balancing load among validators

**[Credit](credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

This describes the client of release 0.1.0. [gateway-routing.md](gateway-routing.md) has the design that replaced it.

## Problem

Three results on 64 hosts had one cause: a validator's units were full while others had room, and a gateway learned of it only from
a refusal, after 1.5 s of queue.

- With 21 killed on `global`, 3,283 instructions were refused and the settled p99 was 1,585 ms.
- Under overload, light members whose own validator was slow lost 0.9%.
- After a total outage, the backlog took 10 s to drain.

`scenarios/scaled` reproduces them on one machine with smaller units.

## Design

- A validator reports a member's backlog after two units and 200 ms. A refusal or a lost busy link counts as a report too.
- A gateway then adds links in proportion to its open envelopes, so a few busy gateways move most of the load.
- Reports and spare connections are counted per member, because a heavy member's backlog says nothing about a light one's.
- The gateways of failed validators spread over at least as many validators as have failed.

## Steps

Single runs on a machine with other work, so small differences mean nothing. Each row adds to the one above.

| `kill-global.json` | p99 (ms) | Refused | Highest p99 of a second from the tenth on (ms) |
|---|---|---|---|
| Before | 2,563 | 814 | 1,964 |
| Backlog reports | 2,099 | 1 | 1,718 |
| Immediate reaction, lost links count, wider spread | 2,311 | 122 | 1,200 |
| The steps of the next table | 1,976 | 0 | 1,217 |

| `overload-slow-validators.json` | Light members: refused; worst p99 (ms) | Heavy members' worst p99 (ms) | Cores |
|---|---|---|---|
| Before, two runs | 7,600, 6,932; 10,311, 10,167 | 5,063, 6,195 | 0.78, 0.90 |
| Reports, refusals as reports, connections per member | 5,441; 9,799 | 8,231 | 1.06 |
| Units follow the cluster's rounds; useless links close | 0; 2,947 | 8,711 | 1.11 |
| Reports back off; no new link for 10 s under overload | 0; 2,891 | 4,255 | 0.96 |

## Wrong guesses

- **Reports were expected to fix fairness.** They hardly did. The slow validator took its own long intervals between units for an
  overload of the cluster and shrank its units, so what it had accepted waited 10 s. It now divides by the rounds that it skipped.
- **More links were assumed harmless under overload.** They raised the heavy members' p99 by half, and the CPU time with it.
- **Unreachable marks were thought to slow the drain after an outage.** They are now cleared at the first receipt, and one run on a
  busy machine looked 4 s faster. Alternating runs of `outage.json` showed no gain: 31,502, 30,248 and 31,845 refused on `0f3311a`,
  and 31,825, 29,126 and 30,302 on `c73bb63`.
- **Silence was taken for spare capacity.** A censor never reports a backlog. In a promise check on starved CPUs, many gateways
  held a link to one, and some instructions waited 17 s. A report now only doubles a link's load, a validator that was faulty in the
  last 10 minutes gets no such link, and f silent validators do not count as room. That schedule was not run again.

| Rejected without building | Reason |
|---|---|
| Units of 16 MiB / n again | It doubles what [flooders](flooding.md) can send. |
| Larger units in slow rounds | Receivers would have to throttle or judge each creator by their own clocks. |
| Fewer envelopes per link from the start | A healthy cluster would use distant validators, which raises its p99. |

## Result

[performance-0.1.0.md](performance-0.1.0.md#scaled-scenarios) has the alternating runs. The cost is about 2% of the throughput under
overload, probably because heavy members use the slow validators less. Nothing here has run on 64 hosts.

A member with 35% of the load, whose gateways restarted four times beside two censors, still had 1,937 instructions refused
(`c73bb63`, on a busy machine). A restarted gateway begins with one link.
