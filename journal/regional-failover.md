# Failover when all near validators fail

This describes the client of release 0.1.0. [gateway-routing.md](gateway-routing.md) has the design that replaced it.

## Problem

On 64 hosts, with the 21 European validators cut off from the others, p99 was 8,575 ms and 27,022 instructions were
refused. A process blames a validator only when a later envelope has become final. The European load generators used only
European validators, so they saw no later receipt, took the fault for a stall of the cluster and moved 5 gateways per
second, each to three more European validators. The mass failover began only when those validators refused, after 5 s.

Reading the code showed two more faults. A gateway returned to a home validator that was still cut off, because such a
validator stays `ACTIVE`. And in a real stall every validator refuses after 5 s, so every gateway kept reconnecting.

## Options

| Option | Verdict |
|---|---|
| A validator refuses after 1 s without q - 1 peers | Not built. It does nothing for a paused or lying region, and in a real stall it starts the reconnects 4 s sooner |
| A second race of f + 1 validators | Not built. In a stall, 9,000 separate processes would open 22 connections each |
| The process polls all checkpoints (`CheckpointSurvey`) | Chosen. A newer checkpoint cannot be forged, and does not exist in a stall |
| A race includes a validator beyond the f nearest | Chosen. It serves processes with few gateways, which never start a survey |

A survey starts only when a failover is denied a token, so a healthy cluster has none. It costs one connection per
validator and process. During a stall a refusal now pauses the link instead of closing it.

## What failed first

- **The last checkpoint of a stall.** The first rule marked every validator that lacked a known checkpoint. When the
  quorum was lost, one or two validators held a last checkpoint that the others never got, so 11 of 13 were marked. Now the
  height must still be rising, and at most f validators may report no recent checkpoint. The next stall marked none.
- **Silence.** A limit of half a timeout plus four round trips marked healthy, busy validators, also on 22 real hosts. It is
  now at least 1.5 s. Before that, a call's deadline restarted the measurement, so a long timeout hid silence; a test found it.
- **Crediting inclusion only for envelopes that never failed over** was meant to cure the last row below. It gave 4,275 and
  4,511, no change, and was dropped.

## Results

13 validators on emulated `atlantic` links, 1,300 gateways in 6 processes, 600/s, 12 to 20 s of load, first-tier compiler
only. Everything shared 8 nearly saturated cores, which other jobs also used, so handshakes are slow and the spread is wide.
The figures are p99 in ms. Old and new runs alternated, except those after a semicolon, which have the 1.5 s silence limit.

| Fault | Old | New |
|---|---|---|
| The 4 European validators cut off | 3,623, 4,283, 4,463 | 1,863, 1,960, 2,097; 2,383, 1,689 |
| The same, worst 10 s window | 3,889, 4,679, 5,011 | 2,121, 2,163, 2,275; 2,577, 1,911 |
| The same 4 paused | 1,794, 2,063, 4,819 | 1,969, 2,135, 1,498; 1,779, 1,876 |
| The same 4 censor | 4,147, 4,047, 3,351 | 3,945, 4,211, 2,947; 5,935, 4,041 |
| 5 cut off for 8 s: no quorum | 11,231, 11,863 | 10,159, 9,495 |
| The same, refused | 281, 391 | 117, 372 |
| 4 censors at 4 sites, and a stall of 1 s at their start | 3,485, 2,615, 3,525, 3,351 | 4,331, 3,953; 4,571, 4,115 |

Only the stall refused anything. An earlier cut-off run, while builds took the cores, gave 3,647.

A censoring region is not improved, and the last row is worse. With the survey disabled it gave 2,971, and with the new
choice of replacements disabled 4,171, one run each. So the survey causes it. The guess is its CPU time, 780 calls per
second on cores that the validators share, but that was not shown.

With one process per gateway (24 gateways at 1/s, 64 fake validators, 330 ms of ordering latency, no network delay, one
run each), when each gateway's 21 nearest validators fail:

| Fault | Old p99 | New p99 |
|---|---|---|
| Silent | 7,932 | 1,156 |
| Censor | 8,617 | 1,121 |

On 22 hosts at 40,000/s, cutting off 7 validators refused nothing; the p99 of the two worst seconds was 2,877 and 2,359.

## Mixed lies

The guess was that light gateways pass through several liars in turn. The results on 64 hosts do not support it: 21 censors
alone cost one second of traffic, with a maximum of 1,608 ms. With mixed lies, the whole cluster slowed when they began:
p50 was 2,215 ms in the first second and above 1,000 for six, and every member's p99 exceeded 2,080. That also raises the
clients' timeout, which is twice the median, so the muted forkers and a censor were left only after about 4 s.

With the survey, on 64 hosts, three forkers were left after 1.4 s and three more after 2.4 s. Censors hold current
checkpoints, and the first was still left after 4.1 s. That run had p99 1,637 and a worst member of 3,371, and its first
second still had a p50 of 2,085 ms.

## Open

- Lateness could be counted in blocks instead of time, which would find censors during a slowdown. It was not tried,
  because full validators have been mistaken for censors before.
- A gateway that has moved to a distant validator stays there until its own validator is usable again.
- A cold start on 64 hosts at full load still marks healthy validators as silent (122 log lines in 4 s, from 6
  processes). The mark ends at a validator's next current reply.
