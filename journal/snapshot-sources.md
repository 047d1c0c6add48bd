# Concurrent snapshot sources

**Problem.** One snapshot download ran at a time, and padding looked like its progress, so [each liar that was asked](bugs/liars-hold-snapshot-download.md) cost a timeout of 3 s.
With 5 liars of 16, the simulated catch-up took 9.4 s.

**Decision.** Only whole chunks count as progress, and each explains 600 ms. For each further 600 ms, the downloads grow to 2, 6 and f + 1. So an honest source is asked after at most
1.8 s, plus 600 ms per chunk that a liar has supplied. Sources that fail in turn count as one attempt. `catchesUpInUnderThreeSecondsBesideLiarsThatHoldTheSnapshotDownload` now passes,
and `firstFSourcesThatStallDelayTheSnapshotByUnderThreeSeconds` has the worst draw, also with two chunks.

| Rejected without building | Reason |
|---|---|
| Always ask f + 1 sources | 22 copies of every snapshot without any fault |
| A constant number of random sources | It only makes a long delay improbable |
| Keep only the most advanced download | A chunk cannot be verified by itself, so a liar leads with false chunks and stalls at the last |
| Different chunks from different sources | It needs certified chunk digests, and one height leased at all sources |

**Limits.** Once f + 1 sources have shown that the own link is slow, a step takes 3 s, and only the two most advanced downloads continue, because all share that link.
Liars can then cost 9 s. That figure is calculated, and no test covers the case.
