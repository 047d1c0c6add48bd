# A long history

120 days of the standard load are 1.35 million segments. Release 0.1.0 listed their directory at every snapshot, so that half of the
readiness probes failed. It also read one table per segment at each start, 1.4 to 3.2 s per day of log, and kept an estimated 300 bytes
of heap for each. Rejected options were judged by reasoning and not built.

| Option | Verdict |
|---|---|
| Only stop listing | Start and heap still grow. |
| A checkpoint file of the catalog | The start reads one file, but its size, the cost of rewriting it and the heap all grow. |
| Larger segments | A constant factor, paid for with a longer scan at each start. |
| **Heights and positions in the existing summaries** | The tree for lookups by client also finds a height. The heap holds only the ranges at its root, and the archive uses the same code. |

A summary covers only a group that lies wholly within the retained segments. In 0.1.0 a summary at the retention edge omitted removed
segments, which needed special handling whenever those could return. The price is up to 15 more reads per level at that edge.

Segments lie in subdirectories of 10,000. The first 10,000 and all that 0.1.0 wrote stay in the root, so an upgrade renames nothing and
offline readers need no migration. A mistake on the way: looking for format 1 segments in the archive used the log's listing, which
continues until it finds a subdirectory with segments, and so listed the whole archive at every start.

With 1.35 million small segments in the page cache (`scripts/measure-long-log`, one run), the store opened in 0.15 s and a lookup with
its block took 0.85 ms; with 30,000, on an overloaded machine, 0.22 s and 0.86 ms. Restarts under 40,000/s took 3.1 to 5.0 s. A cold
cache, and indexes of 9,000 gateways at that length, were not measured.

## The page cache

Sealed segments leave the page cache six segments later, because a virtual machine's first use of a page costs about 4 s per GB. In a
prototype run on 64 hosts the store's CPU time fell from 0.31 to 0.14 cores; on one machine it gained nothing. This was not measured
again. Since older reads are now cold, a block's units are read in file order instead of batch order; that change was not timed.

The count is now two. With six, the write thread of a new host used 0.2 cores in an overload, and 0.07 once the first 900 MB were written.
Both throughput runs that showed this had their onset before that point. The new count was not measured by itself.
