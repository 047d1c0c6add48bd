# The HTTP gateway under overload

**Problem.** Offered 20,000 payments a second, the gateway had a p99 of 31 to 52 s and never recovered, and in some overloaded runs 3 to 6 connections ended without a response
([the first measurements](interfaces.md#20000-a-second-is-missed)). This entry replaces the thresholds of [an earlier fix](bugs/http-gateway-connection-limit.md).

**Method.** Four validators, the gateway, PostgreSQL 15 and `LoadGenerator` on seven cores of a busy Intel Xeon guest, with each process's CPU time and the gateway's responses sampled every 4 s. Each figure
is one run. The last section has the runs on an idle machine.

## The collapse

A waiting request occupies a connection, so any backlog makes the callers open more. Above 12,288, every response closed its connection, and a request did not wait for its outcome. A payment then cost two
requests and two connections. The load generator took 2.3 to 3.2 cores, and 2,000 to 10,000 payments a second got their final answer. A system whose rate falls with its backlog stays overloaded.

| Option | Judgement |
|---|---|
| Close a random share of the connections | Not built. The callers reopen each one at once, so any share is a lasting cost |
| Close the longest idle connection for each new one | Not built. Each such close can cross a request |
| A higher limit alone | Moves the collapse |
| **16,384 permits. A connection with one stays open under any load, and 2,048 others serve one request each** | A backlog no longer changes the cost of a payment. The load generator took 0.5 to 1.2 cores, and the rate was 9,000 to 17,000/s, with the journal as its limit |

A request on a connection without a permit waits only while half of those connections are free, so abandoned requests cannot exclude the probes. Each selector serves its ready connections in turn, so the
reconnecting callers get about a ninth of a saturated server. The cost is that an idle pool keeps its permits for 120 s, while a newcomer reconnects for each request.

The benchmark's callers hold exactly 16,384 connections, so it does not exercise the others. With `-Dconnection_count=19500`, 30,000/s for 12 s and about 3.8 free cores, the gateway answered a steady 5,500 to
7,800 payments a second, with a few hundred 202 and 429 a second. That load was ended after 53 s, before its backlog. A load of 6,000/s that followed at once had a p99 of 393 ms after 6 s. In the overload,
`/metrics` often took over 2 s, because it waits for the same selectors.

**The journal's queue** held 16,384 requests at any speed, which is over 5 s for a journal that does 3,000 a second. Its limit is now what the last full step would serve in 1.5 s, and the excess gets 429 at
once. A limit on the age of the oldest request was rejected: it admits the whole excess until that request is old. One on the recent rate would refuse a burst that follows an idle period.

**The collector.** With 16,384 open requests, the pause target of 50 ms shrank the young generation to 200 MB, which lasted 0.35 s, less than a request. Each collection took 45 ms, and promoted 50 MB. With the
default target, the collector's threads took 0.2 cores at 7,000/s, against 0.3 at 6,000 to 9,000/s. These runs were not alternated.

## Responses that never came

The lost requests had been paid. On an idle timeout, Jetty ends a connection's output, but still reads and handles a request. Above the threshold that timeout was 2 s, which a starved caller exceeds between
`connect` and its first write. That this caused those runs' losses is an inference: none occurred in the one overloaded run here before the change. A second race was found by reading: the server
could read a request between the timeout's check for unread bytes and its close.

No timeout avoids a close that crosses a request. So the connection now decides atomically between the two, and if the timeout wins, it writes a 503 before it closes, and discards the request. Status 408 is
the usual one, but the documented client treats every 4xx except 429 as final. `HttpServerTest.requestThatCrossesTheIdleTimeoutIsRefusedWithoutEffect`,
`persistentConnectionsStayOpenWhileFurtherOnesAreClosed` and `ServerCertificateTest.idleConnectionEndsWithAnEncryptedRefusal` failed before the change.

## A cold gateway

The AOT training run now ends with 18,432 requests to a gateway on SQLite. That added 7 s to its 38 s, and 11 MB to the cache. On the seven cores, a cold cluster, gateway and load generator at 10,000/s had
a p99 of 9.4 and 2.3 s without that training, and of 4.1 and 4.9 s with it, after 15 s of warm-up. **So the training shows no gain in latency here**: the compilers take a core for 25 s either way. The start
took 1.9 and 1.8 s without, and 1.4 and 1.8 s with it. All four runs served more than the offered rate by their end, unlike those before the permits.

On ten idle cores of an AMD EPYC guest, `benchmark_hsm.py --http "parallel 0"` at `b9b7d56` held 10,000/s with a SoftHSM key: p50 178 ms, p99 242 ms and no failure, in one run.
[Before](hsm.md#gateways), p99 was 22 to 27 s.

## Results

`checks/gateway/benchmark.py JOURNAL --seconds 40 --latency-seconds 5 --rates 20000` at `f8b725e`, on an idle AMD EPYC guest with 32 cores, the two journals alternating. PostgreSQL 15 has its default settings.
The [journal's changes](gateway-journal-rate.md#postgresql-at-20000-a-second) are included. Each run checked that every payment has exactly one entry, and none failed.

| Journal | At 20,000/s: p50 (ms) | p99 (ms) | Maximum (ms) | Added to the p50 at 4,000/s (ms) | The journal's thread, and the server process |
|---|---|---|---|---|---|
| SQLite | 300, 303, 238 | 475, 493, 399 | 556, 549, 446 | 9.8, 6.1, 7.0 | 0.72 to 0.82 cores |
| PostgreSQL | 249, 235, 239 | 371, 370, 443 | 430, 456, 538 | -4.8, 6.5, 10.0 | 0.30 and 0.49 cores |

The script's default is 60 s; 40 s kept the six runs within the time available on that machine. **Earlier runs missed.** At `7eb30ef`, before the vacuum and the larger sums, with 60 s, SQLite had a p99 of 615 ms, and
PostgreSQL served 11,000 to 17,700/s. The host took 3% and 12 to 16% of those runs' CPU time, against at most 1.4% above, so the gain is not that of the changes alone. At `b9b7d56`, 60 s at 4,000/s added 20.8
and 14.3 ms at the median.

## Left

- A payment takes about 150 µs of the gateway's CPU time on the Xeon, spread over Jetty's parser, system calls, JSON and the digests. A waiting `PUT` keeps its 8 KiB input buffer, so Jetty's pool scans 256
  taken entries for each new one, which is 4%. The two timers of a request are another 4%.
- Receipts wait for the journal's next step before they complete their requests.
