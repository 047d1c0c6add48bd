# Review of what the checkers lost since release 0.3.0 (model-labelled)

**Problem.** A checker that is adapted together with the code can be weakened without anyone noticing. A model that wrote none of the changes read every line that
`git diff d6b489f -M -- checks scenarios '*Checker.java'` removes, the rewritten `ClientModel`, and the last relaxations of two tests. The checkers were only read; the tests were also run with mutations.

## Checkers

| File | What was removed or changed | Verdict |
|---|---|---|
| `LedgerChecker` | The check for an unknown client now omits encryption keys, which `InboxChecker` checks | As strict. It adds the format and the inbox root |
| `ClientModel` | Rewritten around the signed origins of an entry | Stricter. Every earlier invariant remains, attributes are compared, and block time counts from the signing of each variant instead of the first |
| `BlockTimeChecker` | The majority rule of protocol versions 1 and 2 | As strict, because no validator votes in those versions. In version 4, more units count as having a known clock |
| `ArchiveChecker` | The lookup by sequence omits two new kinds, which have no sequence number | As strict. It adds the inbox index |
| `ProgressChecker`, `ChangeChecker`, `SigningChecker`, `AcknowledgementChecker` | Imports | Unchanged |
| `ReceiptChecker` | An unread entry gets its own message | As strict: both cases are violations |
| `comparison.py` | The lowest final epoch is the number of changes, no longer one more | As strict, because a new cluster has no activation epoch |
| `wire_format.py`, `plant_defects.py` | Both formats are parsed | As strict. No planted defect or expected rule was removed, and two were added |
| `reduction.py` | Leaves have attributes | As strict for the earlier fields. **Gap:** `authentic_entry` does not compare attributes, because a `submit` line has none. A certified entry with invented recipients would pass it. `ClientModel` and the `inboxes` part compare them |
| `exactly_once.py` | Only instructions were examined | Stricter: any kind but `open_session` is now a violation |
| `benchmark.py` | The same, and the default duration fell from 60 to 15 s | The count is stricter. **The duration was weaker,** because a slowly growing backlog can stay below the latency target for 15 s. It is 60 s again |
| `deployment.py`, `LoadGenerator.java` | New options, whose defaults are the earlier constants | As strict |
| `scenarios/targets/t6-*` | Higher rates | Stricter |

## Tests

| Relaxation | Verdict | Evidence |
|---|---|---|
| `AcknowledgedParentsTest`: a creator gets at least 9 units admitted, instead of 10 | **Weaker; restored.** The tenth unit showed that a full window reopens, on which liveness depends. The test now waits for the pause in reading, and expects 10 again | With a creator's window that never reopens, all 19 tests of the class passed. The restored one fails |
| `CreditAllocatorTest`: a full uplink leaves at most half of the window, instead of less than half | The change was deliberate: the window fell to 0.3 of its size, and now to exactly half, which the test now asserts. **But nothing bounded the window at a high rate;** that bound is added | With the base cost added to the rate's, all 18 tests passed. The new bound fails |
| `AcknowledgedParentsTest`: the load of the suspicion test goes to one creator, instead of four | As strict. The total load and all assertions are the same | With the earlier load no creator is suspected: its units of 6 kB are now small, and so are never acknowledged. That is the intended rule |
