# No object per instruction

**Problem.** On 64 hosts at 200,000/s, a validator allocated about 1,340 bytes per instruction, and its young collections took 60 ms on average.
Four validators that lagged were paused for 7.3 s in 40 s. An [earlier measurement](jvm-settings.md#page-faults-in-a-pause) had shown that a pause
grows with the number of live objects, and not with the payloads' bytes. Five objects per instruction lived from a unit's arrival until its block left
the cache: the payload's slice, the attributes and their slice, the payload digest and the entry. Six passes over each block also touched every one of
them, and three of those read the attributes from a payload array that had left the processor's cache.

## Options

| Option | Result |
|---|---|
| **An envelope holds offsets and one array of digests; a block holds runs of consecutive entries** | Chosen; see below |
| Create entries on access, but keep the passes per entry | Not built: each of the passes would allocate what one did before |
| A fast path in the ledger beside the loop per payload | Not built: two implementations of a consensus rule. The one loop now takes a run per step, and `EntryRunsTest` compares it with the execution of single payloads |
| Hash the tag and the content from one buffer, in one call | No gain. In four passes, 76 bytes took 138 to 224 ns against 176 to 294, and 315 bytes 372 to 485 against 343 to 487 |
| Write a large unit to the log without the merge buffer | Not built: the copy has 0.007 cores in the hosts' profiles |
| Shorten the leaf by 4 bytes, so that one with a request digest takes two compressions in place of three | Not built: by arithmetic 0.02 cores at 400,000/s, for a change of the receipts in both clients |
| Payloads outside the heap | Not built: after the change, all pauses take 0.6% of the time |

## Measurement

One thread with the validator's JVM options on four shared vCPUs. It receives 64 units of 40 envelopes with 20 instructions of 300 bytes every 128 ms,
which is 400,000/s. It holds five rounds and four blocks, beside 240 MB of permanent arrays. Three alternating runs, each measured for 14 s.

| Per instruction | Before | After | Floor |
|---|---|---|---|
| Copy, parse and hash the unit, ns | 726, 718, 759 | 683, 716, 736 | 390 for seven compressions |
| Ledger, ns | 139, 138, 137 | 15, 14, 15 | |
| Tree and inboxes, ns | 698, 693, 689 | 582, 632, 726 | 280 for five compressions |
| Collector and compiler, ns | 250, 267, 260 | 134, 198, 123 | |
| Allocated bytes | 858 | 634 | 330 for the unit, and 156 for the tree |
| Collections, and their total pause in ms | 7; 298, 321, 278 | 5; 80, 85, 88 | |

The mean pause fell from 43 to 17 ms. What remains of parsing and of the tree is mostly SHA-256, whose JDK interface adds about 0.1 µs to each of the
three hashes of an instruction.

Four real validators at 50,000/s on four busy vCPUs, one run each, in µs per instruction:

| Thread | Release 0.3.0 | Before | After |
|---|---|---|---|
| Consensus | 0.98 | 1.22 | 1.06 |
| Peer loops | 0.62 | 1.12 | 1.05 |
| Critical | 1.38 | 1.41 | 1.20 |
| Index | 0.10 | 0.17 | 0.08 |
| Bytes written | 264, in a run that refused work | 327 | 328 |

**That method was poor,** and was abandoned after one round: the compiler took 2.5 to 4.4 µs, and the fixed cost of a round is in every figure. Its
allocation figures, which first suggested a halving, were wrong too, because that metric advances only at a collection.

An instruction with a request digest takes 324 bytes of a unit, and on hosts the data directory grew by 343 bytes per instruction. So 400,000/s writes 137 MB/s,
and the log has no amplification left to remove.

## Reading a stored block

Built blocks are read as runs too. In `StoreBenchmark`, changed to envelopes of 20 instructions, three alternating runs read and hashed 665,000, 613,000 and 707,000
entries/s, against 630,000, 613,000 and 597,000. Hashing dominates. The larger effect should be on the pauses of a source, whose cache holds those blocks; that was not measured.

## Promotion on hosts

With runs, 64 hosts finalized 263,000/s in blocks of about 20 MB. The median validator's pauses had a mean of 42 ms, but its heap after a collection was 1.3 GB,
and that of nine validators that lagged reached 2.2 to 3.1 GB. Full collections left 0.8 to 1.0 GB on one of them, so most was garbage. Two collection logs showed why.

- Over 192 MB survived, which is half of the survivor space, so G1 lowered the tenuring threshold and promoted the units in flight.
- A tree of over 4 MB is humongous, and counts as old. Trees and `RecentBlocks` alone approached the occupancy threshold of 490 MB. Above it each new tree started a
  collection, up to four in 1.3 s, which aged the survivors further.

The benchmark above, with seven held rounds and six held arrays of 9 MB, reproduced that. Four JVMs ran side by side for 30 s. In the last column the
benchmark also holds 36 rounds for a part of every 20 s, for 40 s.

| Options | Highest heap, MB | Collections; total pause, ms | With the lag: heap, MB; pause, ms |
|---|---|---|---|
| Before | 920, 928, 912 | 21; 379, 368, 329 | 1,892, 1,884; 904, 809 |
| `TargetSurvivorRatio=90` | 622 | 36; 983 | 1,752; 1,057 |
| `G1MixedGCCountTarget=1` | 900 | 21; 398 | 1,884; 896 |
| Both, and regions of 32 MB | 667 | 18; 503 | 1,850; 1,425 |
| **`TargetSurvivorRatio=90` and a threshold of 22%** | 622, 622, 618 | 11; 295, 208, 245 | 1,709; 979 |

The logs also show seven mixed collections in a row that free almost nothing and delay the next marking by 15 s. Ending them sooner was expected to help, and did not in the
benchmark. The price of the higher threshold is up to 190 MB more garbage under any load.

## Trees that exceed a slab

A later run, still with the old options, finalized 329,000/s. A validator held about 950 MB after each marking, but the median heap after a young collection was
1.6 GB and the highest 2.4 GB, because humongous regions were no longer reclaimed between markings. The inferred cause: from about 55,000 entries on, a tree exceeded the slabs
of `RecentBlocks`, which then kept the original for 3 s, in two regions. Such a tree is now copied into a larger slab that is reused. With blocks of 66,560 entries and the
new options, the benchmark's highest heap was 643 and 607 MB against 684 and 679, with equal pauses. Neither change has run on hosts.

## The forced collection

The 7.3 s of pauses were largely the validator's own full collections, which it [ran above 1 GiB](jvm-settings.md#survivor-regions) to make
`nauset_heap_after_gc_bytes` exact. They hit exactly the validators that lagged. They are deleted, and the gauge is an upper bound at every size.
