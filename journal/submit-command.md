# The submit command

## Two processes with one key

Both discovered the same next sequence number. With equal lines they signed the same instruction, and both took its receipt
as their own. Nothing in a receipt identifies the process.

| Option | Result |
|---|---|
| A file lock | Does not cover a second machine |
| Stop on a receipt for a number not yet used | Leaves a window of one finality latency. Kept, for applications that take no claim |
| A first instruction with a random payload, or random cancellations | Adds entries that settlement readers see, and excludes only at the start |
| A nonce in the payload or leaf | Changes the payload or the frozen block format |
| An advisory claim at a quorum of validators | Chosen |

Two quorums share an honest validator, and f liars cannot deny one. The claim is a field of `GetGatewayStatus`, which older
validators ignore. Grants are kept in memory, so a validator's restart opens a window until the next renewal, 1 s later. A
process that is cut off for 10 s with a line in flight also loses its claim, and an equal line of its successor can then
share that position. Only saved sequence numbers exclude this.

## Start-up

Of 1.5 s for one line with the AOT cache, only 0.16 s is finality. The JVM and the signature checks of two jars take 0.45 s,
the initialization of picocli, TOML, Jackson, three native libraries and gRPC 0.6 s, and the shutdown 0.1 s. The times below are
medians of three or four alternating runs on a shared 32-core machine with a load average of 55 to 80, so they are noisy.

| Build | Without the cache | With it |
|---|---|---|
| Release 0.1.0 | 3.7 s | |
| With the claim | 3.5 s | 1.7 s |
| Native libraries loaded on two more threads (kept) | 3.2 s | 1.6 s |
| Also without the optimizing compiler, which large inputs need (not kept) | | 1.5 s |

The cache is the only large gain, and only a validator creates it by itself. In one run each without the cache, 100,000 lines
of 300 bytes took 7.9 s (0.1.0: 8.4 s), and `tail` took 2.3 s for one entry (2.7 s) and 3.1 s for 100,000 (3.3 s).
