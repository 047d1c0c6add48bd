# Block time

**Problem.** Block time is the majority value of each validator's *highest* timestamp. Three of four clocks that were a year ahead for 2 s,
one after another, dated every later receipt a year ahead. And after a stall, a receipt was dated 4 s before its payload existed.

**Decision.** The two local rules in `docs/protocol.md`. Blocks stay those of release 0.1.0.

| Rejected without building | Reason |
|---|---|
| Use each validator's newest timestamp | It changes blocks and snapshots, so no rolling upgrade is possible |
| Reject or delay units from the future | A clock could stop ordering |

A cluster of two 0.1.0 validators and two new ones ordered 300 instructions across a pause of 2.5 s. A clock frame reached the 0.1.0 log, no
validator logged a warning, and `audit compare` of 0.1.0 found one order. The 0.1.0 parser made no envelope of 100,000 random frames.

With both rules off, 3 of the first 16 seeds violate `block_time`. The first version of that check failed 7 of 2,000 seeds wrongly: it took
the timestamp of a full unit, which has no frame, for its creator's clock.

## The first holding rule was wrong

It held *all* envelopes while the ancestors were over 1 s old and for one unit more, for at most four units, and again only after a fresh unit.
`checks/promises/run --seed 918273 partitions` then dated receipts up to 4,006 ms early on an overloaded machine. One stall uses three of the four
units, so a second one within three rounds, or a run of slow rounds, turns the rule off. That run's units were not kept, but
`BlockTimeTest.repeatedStallsMisdateNoInstruction` reproduces the symptom: 3 to 7 s early. The simulator's check had copied the limit of four units as an
exemption, so it tested the mechanism and not the promise. It now counts from the signing of each envelope.

| Option | Result |
|---|---|
| A higher limit | Not built. Rounds of over 1 s never have fresh ancestors, so every limit is used up, and nothing is ordered until then |
| Compare the ancestors' time with each envelope's acceptance, not with the present (kept) | That condition stays true once it holds, however slow rounds are |
| End an envelope's wait after some own units or seconds | Not built. A validator that signs missed rounds uses up units, and a stall uses up seconds, while no newer timestamp exists |
| End it once all strong parents descend from an own unit of about that time (kept) | Needs no wall clock, and only wrong timestamps make it end too early |
| Reserve space for the clock frame, except against a unit's first envelope (kept) | Units after a stall now carry the oldest envelopes. Full ones would advance time by only 1 s per round |

p99 in ms from `./nauset-lab simulate --profile global --validators 22 --seconds 15`, seed 1:

| Further options | First rule | Now |
|---|---|---|
| None | 613 | 613 |
| `--crashed 7 --best-connected --processing-ms 30` | 1,179 | 1,179 |
| `--crashed 7 --best-connected --processing-ms 100 --pause-ms 500` (rounds of about 400 ms) | 3,250 | 2,617 |
| `--frozen 8 --frozen-seconds 5 --fault-at-seconds 5` | 5,906 | 5,771 |

The further empty unit for [slow links](slow-links.md) is gone; `SlowLinkTest` passes with its limits unchanged.

The failing run then passed at a load average of 103 on 32 cores, with 53,762 receipts dated at most 930 ms early. The first rule passed 200 random
seeds with the new check too, so only the scripted test is known to find this defect.
