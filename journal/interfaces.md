# The speed of each interface

## Problem

Only the cluster had been optimized. `checks/interfaces/benchmark_interfaces.py` now times each command and library with three payload sizes, and `checks/gateway/benchmark.py` the HTTP gateway.
The figures below come from six cores of a busy Intel Xeon guest, which also ran the four validators. Each is one run unless it says otherwise, so only large differences and CPU times mean much.

## Rooflines

| Path | Limit | Estimate | Found |
|---|---|---|---|
| HTTP payment | One read, one write, two `epoll_ctl`, three HMACs, two rows and the receipt's JSON | 75 µs | 304 µs at 8,000/s, and a collapse after a cold start |
| `submit`, 300 bytes | An ordered gateway uses one validator: 2.5 MiB per 50 ms among four | 160,000/s | 25,000/s: one signature per line, 8,192 open lines, and one locked read per byte |
| `submit`, 8 KiB | The same | 6,400/s | 2,600/s; its input thread was saturated |
| `tail`, `export`, readers | SHA-256, TLS and JSON: about 3 µs per small entry | 300,000/s and core | Half of a short run's CPU time is the JIT compiler's, and 1.2 s its start |

## The HTTP gateway

A new gateway that was offered 5,000 payments a second on those cores had not recovered after 30 s: its p50 was 11.6 s. Until the compilers finish, latency rises, and callers open more connections. From 12,288 on,
each request got 202 and a closed connection, so a payment cost two or three requests and as many connections. Parked virtual threads filled 1.2 GB of heap.

| Change, cumulative | CPU per payment at a warm 8,000/s (µs) | p99 (ms) | Cold, 5,000/s: p99 after 20 s |
|---|---|---|---|
| Before | 304, of which the collector 42 | 352 | 18.8 s |
| Futures on the selector threads, in place of a virtual thread per request | 259, of which the collector 11 | 269 | 18.0 s; 11 s in another run |
| A pause target of 50 ms instead of 10, tried with a fixed 1 GiB heap that was not kept | 237, of which the collector 1.5. Pauses take 6 ms | 248 | |
| One signature per commit; at most one commit per 2 ms; only open requests end the waiting | 179. The workers, which sign, fall from 22 to 4, and the journal's thread from 81 to 56 | 268 | 0.25 s |

**Wrong guess.** The virtual threads were blamed for the collapse, but removing them halved only its heap. It ended with the last row, whose three changes were not run separately. The load generator is part
of that loop: while connections were closed, it spent 1.5 cores in the kernel. The first 14 s of a cold overload still take seconds.

The parallel collector cost as little as G1 with the higher target, with pauses of 11 ms. What remains is flat: Jetty's parser and buffer pool, system calls, and the wake-ups of two timers per request.
With 8 KiB payloads, 6% of the journal's thread hashed payloads for a set that only a converted journal needs; that is removed.

### 20,000 a second is missed

On 11 idle cores per database, a gateway that was warm from 4,000/s was offered 20,000/s by a new load generator, three times each. It finalized about 9,000/s on SQLite and 7,500/s on PostgreSQL, judging by the
latencies of 21 to 40 s at the median. Another run, of a cold gateway without the AOT cache and before these changes, missed 10,000/s too, and closed 3 to 6 connections without a response.

Those runs were not profiled. The likely cause is the loop above: a backlog keeps all 16,384 of the generator's connections in use, so every response closes one, and `connect` must search a range of ports that is mostly taken.
With the generator limited to 12,000 connections, on 16 cores per database, SQLite held 20,000/s with a p99 of 390, 532 and 398 ms. That supports the explanation, although the cores changed too. PostgreSQL's three runs
were stopped after 80 s without a result, so it probably has another limit. That timeout also cut off the comparison with the order. Not tried: a server that closes only a small share of the connections above its threshold.

## Batching

Envelopes held one instruction by default, because batching waited 10 ms. A busy gateway flushes every 4 ms anyway, so what is flushed together can share a signature without a wait.

**Failed.** A default of 256 for the whole library. An envelope is resent whole, so with all validators stalled for 15 s, an ordered backlog of 1,000 instructions was sent 7,624 times, where its test allows 3,000.
Only `submit`, the HTTP gateway and HSM keys therefore batch by default. Splitting an envelope for a small window would remove the trade-off.

## `submit` and JSON

| Change | Gain |
|---|---|
| Batching | The command took 28 s of CPU time for 400,000 lines, under a profiler, and 38 s before |
| Reading the input in chunks | The input thread takes 20 µs per 8 KiB line, and took 290 |
| The JDK's Base64 and hexadecimal encoders, without Jackson's escaping. Three alternating runs of the encoder alone | An entry of 300 bytes: 0.38 to 0.44 µs, from 0.71 to 0.94. Of 8 KiB: 5.7, from 18 to 22. A receipt: 1.1 to 1.4, from 2.3 to 2.8 |
| All, with 32,768 open lines | 400,000 lines take 12 s and 23 s of CPU time, and took 17.6 and 38. 800,000 took 13.3 s in another run |

Large lines gained CPU time but little rate. They reach 27 MB/s with no thread saturated, so the validator's credit is the likely limit; that was not confirmed.

## Left

- At a round trip of 143 ms, a reader of four validators got 118,000 entries/s, and a pinned one 226,000. The likely cause is that only the pinned one opens several connections to a validator.
- Against release 0.3.0, in three alternating runs with 300 bytes, `tail` and `export` took 4 to 40% more CPU time, and the Java `Gateway` 15 to 29%. The machine's load was between 13 and 170. The cause was not found.
- A new key block per entry costs a reader 0.5 to 2 ms, for its X25519 operations. It is already parallel and counted by sender. Only a native HPKE, or a rule that limits key blocks, would change it.
- The SQLite upgrade's pause is a process start without the AOT cache, beside busy clusters ([measured earlier](gateway-sessions.md#the-pause-of-an-upgrade)). The cache's training run has no HTTP gateway; adding one may shorten
  both that start and the cold overload.
