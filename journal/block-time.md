# Block time

**Problem.** Block time is the majority value of each validator's *highest* timestamp. Three of four clocks that were a year ahead for 2 s,
one after another, dated every later receipt a year ahead. And after a stall, a receipt was dated 4 s before its payload existed.

**Decision.** The two local rules in `docs/protocol.md`. Blocks stay those of release 0.1.0.

| Rejected without building | Reason |
|---|---|
| Use each validator's newest timestamp | It changes blocks and snapshots, so no rolling upgrade is possible |
| Reject or delay units from the future | A clock could stop ordering |
| Reserve space for the clock frame | `max_unit_bytes` may hold exactly one envelope. The frame matters in the held units, which are empty |

A cluster of two 0.1.0 validators and two new ones ordered 300 instructions across a pause of 2.5 s. A clock frame reached the 0.1.0 log, no
validator logged a warning, and `audit compare` of 0.1.0 found one order. The 0.1.0 parser made no envelope of 100,000 random frames.

With both rules off, 3 of the first 16 seeds violate `block_time`. The first version of that check failed 7 of 2,000 seeds wrongly: it took
the timestamp of a full unit, which has no frame, for its creator's clock.

**Cost.** Envelopes wait up to three more rounds after a stall of over 1 s. The third is for [slow links](slow-links.md). Its first
version reset the limit of four units while still holding, so a clock that alternated would have held envelopes for ever.
