# K34: a gateway kept resending beside failing remote keys

**Not reproduced.** A developer's run (a model's) [saw it in one of 600 seeds](../hsm.md), with a modified simulator that was not kept.

A tenth of the seeds now give every honest validator a remote key with the same failure rates (`RemoteKeyFaults`), so a recurrence has a seed that replays. With that fault in every run, seeds 1000 to 1199 passed,
with 6,562 failed calls. That is too few seeds to exclude a rate of one in 600.
