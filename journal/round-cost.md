# The CPU cost of a round

## Problem

At the standard load, a validator of release 0.3.0 used 1.2 cores, and 1.55 once acknowledgements, credit and forwarding had been added. The target is 1.2.
A profile of one of 64 hosts, 50 s after its start, showed these cores: signature checks 0.33, the consensus thread 0.32, peer loops 0.29, client loops 0.14,
the optimizing compiler 0.13, BLS and block hashing 0.13. The consensus thread took 15 to 20 ms a round on hosts, and 6 ms once it was fully compiled.
Acknowledgements were 17% of it: about 4,000 items a round.

## Changes

|Change|Gain by itself|Method|
|---|---|---|
|Parents are resolved and indexed through flat arrays|Message handling takes 38% less, with an identical trace|Profile of the simulator|
|Methods that the AOT training run missed are profiled at once (`Tier0ProfileDelayFactor`, `Tier2ProfileDelayFactor`)|0.1 cores less in the first minute; the compiler finishes 10 s sooner|Groups of hosts within one run|
|Signer reports travel with the next broadcast|Two packets fewer per second and peer|Counted; CPU time not measured|
|Checkpoint shares carry their y coordinate|No square root per share, which costs 27 µs|The primitive's cost; not measured by itself|
|The log writes 128 KiB at a time, in place of 32|About 20 wake-ups a round cost 0.04 cores|Profile; the gain was not measured by itself|
|[Ordinary units](ordinary-units.md) need no acknowledgement|Not measured by itself||

With all of them, and with [entry runs](entry-runs.md), one run on other hosts used 1.37 cores at 18.8 rounds a second, against 1.55 at 14.2. The consensus thread took 10 ms a round, against 19.
The hosts differed, so this is no paired measurement, and the target is missed.

## What remains

Of those 1.37 cores, gateway signatures take 0.40, peer loops 0.29, the consensus thread 0.19, BLS and hashing 0.15, and client loops 0.11. Every validator checks 6,100 signatures a second.

Own curve arithmetic would gain the most. A prototype with key tables verified in 46 µs, and one with the Vector API in 24, against 70 for the library. Both were rejected,
because an error in them could forge a payment or split the cluster. Randomized batch verification is no faster than a table, and changes verdicts.
Not built: encoding a broadcast once, and one head per two rounds, which would cost 25 ms of latency.

## Further measurements, and corrections

- In a local loop, y coordinates shortened the combination of 43 shares from 1.5 to 2.3 ms to 0.8 to 1.4 ms, and that of 101 from 6.4 to 7.1 ms to 3.8 to 4.7 ms.
- The compiler options' 0.1 cores compare the means of 14 and 15 hosts. A regression that controls for the hosts' speed gives 4%, with a standard error of 3 points. Lower thresholds for the optimizing compiler cost 5% more.
- The guess that uncompiled code explains the consensus thread's cost was mostly wrong: that cost was flat from about 20 s after the load began. The profile suggests cache misses and wake-ups.
- A broadcast was already encoded once.
- `rounds-64.json` saturated four cores at 1.2 rounds a second, so its repair messages distort the profile, and it did not finish in 300 s. `rounds-150.json` has not been run.
