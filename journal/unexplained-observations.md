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

## Later attempts

All ran on two to five cores of a busy machine.

| Observation | Attempt | Result |
|---|---|---|
| A standby froze for 20 s | In a small program beside two busy loops, one thread loaded the management classes, with or without `SCHED_IDLE`, while another allocated | **The mechanism is confirmed, but not that duration.** The allocating thread stopped for 1,274, 1,276 and 1,390 ms, against 17 ms in three alternating runs without it. The product [no longer uses that policy](bugs/busy-host-freezes-validator.md) |
| Paid HTTP requests lost their response | Held all 455 persistent connections of a real gateway, and sent 1,200 requests each 1.97 to 2.03 s after connecting, around the idle timeout | **The fix holds:** 772 got 202 and were paid, 428 got 503 and were not, and none lacked a response. The code before the fix was not run, so the cause remains an inference |
| `export` took 4 to 40% more CPU time | Three releases exported 300,000 entries of one cluster of release 0.3.0, alternately | **Not repeated.** 0.3.0 took 13.6, 13.4 and 15.1 s, 0.4.0 took 13.9, 14.1 and 12.2 s, and 0.5.0 took 13.0, 13.9 and 12.6 s, of which about 6.5 s are a start without the cache. Entries of later formats, `tail` and the gateway were not compared |
| `link-limit` rose from 2.4 to 3.4 s | Three alternating runs of release 0.4.0 and `b6a7faf4` | **Not explained, and worse now.** The worst window was 2,983, 3,585 and 4,307 ms against 4,587, 5,323 and 4,767 ms, and 4,507 ms in one run of protocol version 4. They finalized 2,133, 1,751 and 2,426 a second against 2,566, 2,451 and 2,678. So a fuller link may be the cause, and staging is not |
| 300,000 and 10,000 instructions a second | None | They need hosts |
| A SIGSEGV under emulation | Ran `LibraryPreloader` and ACCP's self-tests 41 times under QEMU 7.2's emulation of a process | **Not repeated.** The original emulated a whole machine, and started whole validators |
| A pause of 15 s in an upgrade | The whole upgrade from 0.1.0, on two cores | It passed. Its gateways' switch paused payments for 14.0 and 14.6 s, which is a known issue, but the original had no such gateway. It does not measure other pauses, so **unexplained** |
| A benchmark that did not end | `benchmark.py` with both journals, on saturated cores | **Not repeated:** both ended |
