# Client failover

This describes the client of release 0.1.0. [gateway-routing.md](gateway-routing.md) has the design that replaced it.

What happens when all near validators fail together is in [regional-failover.md](regional-failover.md), which also
replaces the choice of a replacement below.

## Problem

A gateway learns of censorship only by the absence of a receipt. A paused or overloaded cluster looks the same. With a
usual latency of about 400 ms, a p99 of 1.5 s leaves room for one timeout, one new connection and one more attempt. But
if 9,000 gateways react that quickly to an overload, they multiply it.

## Design

- **Timeout:** twice the median of 64 recent latencies. The median ignores a censored third of the samples.
- **Evidence before blame.** An envelope is *overtaken* if one sent later has become final in time. That cannot happen
  during a pause or a uniform slowdown. A validator is marked faulty, for all gateways of the process, if it holds an
  overtaken envelope and has served nobody for half a timeout. Every other failover needs a token: 5 per second, plus a
  tenth of the gateways per second for overtaken envelopes.
- **Replacement:** the three nearest in parallel, or one of them that is serving other gateways. With 21 of 64 faulty, three
  random ones are all faulty in 3% of cases.
- **Overload:** a send window per validator, so that a refused backlog waits in the client, and the in-flight limit of
  [overload-control.md](overload-control.md).

Rejected without a measurement: sending every envelope to two validators (it halves capacity, and both censor in 10% of
cases), and a standby connection per gateway (18,000 descriptors in the load generator before any failover).

## What 64 real hosts showed

The fakes below had no network delay, no cold start and no archive. These causes were found from logs and code, and their
fixes were measured only together.

| Symptom | Cause | Change |
|---|---|---|
| One gateway avoided 21 healthy validators in 1.5 s | A lagging receipt source made every link look late, and each failover restarted the source | Blame a link only after receipts of later envelopes; keep the source |
| Validators carried 200 to 1,630 envelopes/s | Round trips were measured during the cold start, and replacements had to be serving this process already | Measure again; choose among the three nearest |
| 3,000 gateways reconnected slowly | 64 handshakes at a time, each over links of up to 90 ms | 256 |
| A quiet gateway never got its last receipts | The winner of a race had refused its copies, and the loser's link was never judged | Resend what is late at a retired link |

With the first three, killing 21 of 64 validators at 40,000/s refused nothing, and the worst 10 s window had a p99 of
1,492 ms (10,135 before, with a load generator that stalled). At 128,000/s, p99 was 728 ms, but the gateways of a validator
that fell behind did not recover, and healthy validators were still avoided about once a second.

Two of seven real validators, at 3,000/s on a machine with a load average over 120, gave p99 2,357 when censoring and 2,451
with false responses, with nothing refused. That run shows no more than recovery; the target of 1.5 s is not yet measured.

## Method

The tests' `FakeCluster` with 64 fake validators over loopback TLS, a fixed ordering latency of 330 ms and no network
delay. One JVM, limited to 4 processors, held both sides, on a 32-core machine with a load average of 6 to 25. 2,000
gateways in one context offered 6,000 instructions/s, Zipf 1.0. The figures cover the 10 s that start with the fault (20 s
for overload), which hit 21 validators. Each figure is one run, and all runs are listed. Latencies are in ms.

The rest of this entry describes the first version.

## What failed first

**Handshakes outlasted the timeout.** The first version started an envelope's timer when it was handed to a connection that
did not exist yet. Censors were identified within 1 s, but 660 gateways then began their handshakes together, and all
finished late. In one of two runs the gateways opened 1,659 connections in place of 660: p99 was 5,440 and 7,042
instructions were refused. The other had p99 1,557. The first guess was a wrong choice of replacement; a trace of the marks
showed that exactly the 21 censors were marked. Two changes, measured only together, fixed it: a handshake has its own
timeout, and at most 64 run at a time, with gateways that have 8 or more waiting envelopes exempt.

**Full validators were taken for censors.** At three times a capacity of 2,000/s, throughput collapsed. A validator with a
full queue includes envelopes in bursts, so it can serve nobody for half a timeout; gateways then left it and crowded
onto the others. Now a validator that reports overload is observed for 1.5 timeouts, its gateways get only the 5 tokens per
second, and at most f validators are marked for lateness. These changes were also measured only together.

| Three times capacity | Finalized/s, last 5 s | New connections | Envelopes sent per instruction |
|---|---|---|---|
| Before | 531 | 3,501 | 9.9 |
| After | 1,998 | 141 | 2.2 |

The price: validators that falsely refuse everything are left later. Their p99 rose from 1,037 to 1,791 and 2,203.

## Results

| Fault | p99 | Worst member's p99 | Refused | New connections |
|---|---|---|---|---|
| None | 438, 383 | 456, 388 | 0 | 0 |
| Crash | 472, 545 | 781, 924 | 0 | 659, 657 |
| Censor | 1,098, 1,232 | 1,598, 1,886 | 0 | 660, 659 |
| Silent | 701 | 1,372 | 0 | 661 |
| False `OVERLOADED` | 1,791, 2,203 | 2,619, 3,401 | 0, 7 | 665, 741 |
| Whole cluster paused for 5 s | 5,178 | 5,353 | 13,039 | 89 |

The silent and pause rows, and the first figures of the first three rows, precede the overload changes.

Gateways in one process share what they learn, which flatters a load generator. So 64 gateways were also run with one
context each, at one instruction per 2 s, for 60 s with 21 censors: p99 was 1,044, 6 of 1,920 instructions took over 1.5 s,
and the slowest took 2,645.

Against four real validators on one machine, `nauset submit` sent 60,000 ordered instructions while its own validator was
frozen, and again while it was killed. Every instruction got one receipt, in submission order. The largest gaps between
the receipts' block timestamps were 880 and 408 ms.

## Open

- A new connection costs about 3.5 ms of CPU in the client and 2.9 ms in the fake validator, in a JVM that has made only
  4,000 before. That bounds a mass failover on one machine. Installing the native cryptography provider for TLS saved
  0.6 ms in the client and nothing in the server, so it was left out. A profile showed no single large cost.
- A race is won by the first validator to deliver a receipt, which can be a censor; the next envelope is then late again.
- Overload with one context per gateway was not measured. Each context has its own 5 tokens per second, so only the
  growing timeout limits its failovers.
