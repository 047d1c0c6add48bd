# Receipt and entry delivery

## Problem

Receipts are on the latency path, streams must pass from history to live blocks without a gap or a repeat, and a slow
consumer must cost neither memory nor other clients' time.

## Design

One feed thread makes one pass over each block and sends one message per watching gateway. A stream that is behind reads
the recent blocks in memory, or the archive on another thread. All sources pass through one method that sends only the next ordinal, so there is no
hand-over protocol. A reconnecting gateway that has missed nothing costs one registry lookup and no archive read. Readers
only pull, on threads of their own.

A queue per stream was rejected without building it: the archive already is that queue, shared by all.

## Measurements

Loopback TLS, NIO with two server event loops, an in-memory archive, and clients in the same process, on a machine busy
with other work. Blocks had 2,000 entries of 300 bytes, spread evenly over 3,000 gateways. Three runs of 100 blocks.

| Watching gateways | Messages per block | Feed thread CPU per block, ms | Event loop CPU per block, ms | Median time to the last receipt, ms |
|---|---|---|---|---|
| 150 | 72 | 2.9, 1.7, 1.6 | 9.1, 4.9, 4.3 | 7.6, 4.6, 4.2 |
| 3,000 | 1,458 | 11.8, 10.7, 10.6 | 56.9, 53.9, 51.4 | 34.6, 32.9, 33.1 |

The event loops spend about 37 µs per message, which is the cost of one flushed TLS write. A reader from position 0
received 837,000, 943,000 and 851,000 entries/s, without disk reads and without verifying them.

## Recent receipts in memory

At a fault, thousands of gateways open a stream a few seconds back. The block cache held under 3 s, and every stream searched the index.
It did so even if the gateway's only missing entry was still waiting for its checkpoint; the registry now tells that case apart.

The Merkle tree now keeps the encoded leaves, so a receipt needs no payload: 133 bytes per entry with the index, against about 600 in the
block cache. Each block has its own hash table by client. A table of positions per gateway was rejected without building it, because it
needs eviction and many small objects.

The first version kept the trees as ordinary objects, on the guess that a few large arrays cost the collector nothing. But they live for
13 s, so every young collection copies them; near capacity on hosts, that version promoted 12 MB/s and paused for 67 ms. Pauses matter most when exactly q validators are alive. On 64 hosts each validator paused for
0.64% of the time, so one of 43 was paused for about a quarter of it.

A loop built blocks of 2,048 entries under a validator's JVM options with four collector threads. Figures are the mean young pause in ms,
in three alternating runs on a machine with a load average of 90 to 160 on 32 processors, so they are very noisy.

| Recent receipts | Block cache | Pause |
|---|---|---|
| None | 64 MiB | 25, 25, 13 |
| Ordinary objects | 64 MiB | 27, 70, 19 |
| Reused arrays of 8 MiB | 64 MiB | 32, 20, 17 |
| **Reused arrays** | **8 MiB** | 8, 7, 8 |

The gain of the reused arrays is within that noise. The block cache was the larger cost, so it now keeps only the newest eight appended
blocks, besides those that were read.
