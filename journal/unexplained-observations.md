# The unexplained observations of release 0.4.0 (model-written)

**Problem.** The journal of release 0.4.0 has eleven observations without a confirmed cause. Their raw records were not kept, so each could only be repeated, or compared with later runs.

| Observation | Attempt | Result |
|---|---|---|
| Violations of collapsed host runs "were not all examined" | Read the checker, and the summaries of 0.5.0's host runs | **They could not be: a summary kept only the first 20,** and missing reports come first. It now keeps 20 of each kind (`ViolationLogTest`). Of 0.5.0's host runs so far, 22 had violations; the four with over 20 were merged again with this change. All are missing reports, except three validators that had not backfilled their history when the run ended, 17 entries behind a lookup that ended early, and six exits of a prototype. Those of 0.4.0 remain unexamined |
| 137 and 949 entries "match no receipt, or were not read" | Compared later runs that ended with unfinished instructions | **Not repeated** since the lookup follows one validator. Ten such runs had 5 to 2,053 unfinished instructions, and none had an unmatched entry. In one, the lookup ended early, which is now reported as such. The first run stays unconfirmed |
| Two rounds in 12 s under the flood to three | Compared a later host run of that design, in which units of about 60 KB reached three validators | It had no receipt for 14.9 s. So [withheld units](bugs/withheld-units-slow-every-round.md) can stall the rounds that long. **Likely, not shown** for the original run |
| The running store and the offline reader disagree | | [Explained and fixed](bugs/offline-gap-after-flipped-segment.md) |
| A stuck gateway beside remote keys | A tenth of the seeds have remote keys | Such seeds showed [two stalls](bugs/stalled-gateways-in-two-seeds.md). None of 30,000 seeds at `73162cca` had one. Whether either was the original is unknown |
| A SQLite journal with flipped bits was recovering after 25 s | Read the tests | **Not repeated.** A repair that loses outcomes replays receipts, and the replay of an empty journal took 86 s on saturated cores. `SqliteDamageTest` finishes the repair of 300 flipped bits, without that replay |
| `tail` printed nothing for 30 s; a p99 of 26.8 s beside large block replies | Ran `segment-bad-first-sector` once, on three cores beside other work | It passed. **Not repeated;** a lack of CPU remains a guess. `large-block-replies` was not run |
| A standby froze for 20 s; paid HTTP requests lost their response | None | Both causes remain inferences |
| Five regressions of latency and CPU time | None | They need hosts or an idle machine. [The later host runs](host-runs-0.5.0.md) cover the mixed lies |
| Scripted flooders lost their effect after 8 s | Ran `BusyCreatorTest`'s flood for 14 s, and printed the flooders' admitted rounds | **Explained.** They sign a unit in every round, but validators admit none above round 18 (version 4) or 10 (version 5) for seconds, and then a few about every `gc_depth` rounds. By reading, a full window drops one unit, and these liars answer no fetch, so its successors wait for the floor. In version 4 the busy validator lagged for 2 s, and in version 5 by at most one round. Liars that answer fetches were not tried |
| A benchmark that did not end, a pause of 15 s, a SIGSEGV under emulation | None beyond [the](cost-of-the-fixes.md) [earlier](bugs/k23-upgrade-pause.md) [ones](library-assumptions.md) | Unexplained |
