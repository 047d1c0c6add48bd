# Latency of a round on busy hosts

## Problem

Propagation alone gives a modelled p99 of 333 ms, but hosts measured 450 to 720 ms. [fault-free-tail.md](fault-free-tail.md) covers the protocol's part.
In one run, the median validator waited 9 ms a round between creating its unit and sending it, and the slowest 27 to 40 ms, although an fsync took 1 to 3 ms.
The rest was hand-offs between threads that competed with signature checks for four cores. The hosts also lost up to 12% of their time to other guests.
Over half of the slowest 2% of receipts came from four validators on such hosts, whose units were ordered three to five rounds late.

## Options

One run on 64 hosts gave groups of validators different options, so each option met the same load.

|Option|Result|Kept|
|---|---|---|
|Short scheduler slices for the threads of a round, which then preempt checks|A unit leaves 11% sooner after its creation began|Yes|
|Starting the log's writeback before the own unit's fsync|The fsync halves, with a fifth of the round's bytes left to write|Yes|
|G1, as before|Young pauses of 33 ms (p90 58) every 7 s|Yes|
|The parallel collector; a tenuring threshold of 1|No better|No|
|Generational Shenandoah|Pauses of 4 ms, but 20% more CPU time. One JVM failed at its start, on two equal `MethodType` objects|No|

The consensus thread also runs a step without peer input after an fsync or a share's result, so the own message leaves before received units are admitted. That was not measured by itself.

With these and [ordinary units](ordinary-units.md), the p99 was 399 ms in one run, and the wait before sending 4.4 ms. On the same hosts, a build without the scheduler slices, the early writeback
and the [compiler options](round-cost.md) had 419 to 460 ms in each second, against 371 to 415 ms with them; both figures are from the ten seconds before a fault.

## Wrong guess

That BBR's pacing of large units explained slow rounds. A trace attributed about 10 ms a round to it, and 125 to 140 ms to the wait for acknowledgements.

## Not tried

Moving gateways away from a validator whose units are often late. They stayed on the four slow validators for the whole run.

## Stages, and a correction

The traced run had a p50 of 392 ms and a p99 of 642. Times are means in ms, from a validator's own events, and omit the gateway's hop.

|Instructions|Wait for a unit|Create and sync|Ordering|Build|Checkpoint|Feed|
|---|---|---|---|---|---|---|
|All|33|8|270|10|60|2|
|Slowest 2%|55|37|421|31|62|7|

In 2.3% of the heights, the head's election took over 10 ms, mostly one more round.

The hosts compared an early *fsync* after 200 KB, which made a unit leave 10% sooner. Writeback replaced it, and was compared only in a local loop:
the last two fsyncs took 1.42 ms with neither, 0.65 ms with the early fsync and 0.71 ms with writeback. The percentages come from a regression over the hosts
that controls for their speed, with standard errors of 3 points. Holding a checkpoint share for the own unit saved 8% of the flushes and delayed the share, so it was dropped.
