# The batch limit

A creator can reveal `gc_depth` rounds of units at once, and a forker several variants of each, so one block could hold hundreds of
full units per faulty creator. A block now takes eight from each creator, and an honest creator queues the rest again. By
calculation, a block then has at most 64 MiB of units and 2^20 entries. Its list of units has no new limit.

| Rejected without building | Reason |
|---|---|
| A limit for the whole batch | Faulty creators' old units come first and would use it up. |
| A limit on the number of units | An honest creator's many small units after a partition would be omitted for no gain. |
| Cutting the batch in the orderer | The batches would no longer be those of `model/ordering.py`. |

A review found two defects in the first version. `BatchLimitTest` reproduces both in simulated time.

## Omitted envelopes starved

A creator learns of an omission only at the checkpoint. If it has filled eight more units by then, those use the limit of the next
block, which omits the requeued envelopes again. In the test, full units arrive once per second and at least 300 ms late, for 30 s.

| Option | Final, of the first 40 envelopes | Final in all | Requeued |
|---|---|---|---|
| Take requeued envelopes at once | 30 | 232 | 348 |
| After an omission, at most eight open units until the omitted envelopes are taken (kept) | 40 | 232 | 61 |

Always having at most eight open units was not built: it would limit every creator to eight units per checkpoint latency.

## An envelope was dropped after a lost disk

A creator applies the limit to its own units to learn what a fetched block has omitted. It did not count own units that it had lost
with its disk, so it completed an envelope that the block had omitted. It now requeues every own unit that follows an unknown one in
the batch. The ledger skips the instructions that were final after all.

## Units were requeued out of order

Seed 9,054,558, one of 100,000, violated `returned_envelopes`. The first guess was a block that a snapshot had skipped, but the trace
has none. It shows an own unit that did not link its predecessor, which can then still be open when a later unit is omitted. A creator
now requeues its earlier open units first.
