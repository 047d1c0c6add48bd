# Review of what the checkers lost since release 0.4.0 (model-labelled)

**Problem.** The first fixes for 0.5.0 changed checks together with the code. A model that wrote none of them read every removed or changed line of
`git diff 970ee89 d81538c2 -- checks scenarios scripts/planted-bugs '*Checker.java'`. It ran only what it then changed. No scenario had changed.

| File | What was removed or changed | Verdict |
|---|---|---|
| `PaymentChecker`, 422 | Accepted for a submission if any entry of the key is beyond the retention, and precedes any `open_session` or a journal has lost rows | **Weaker than the manual, and tightened;** see below |
| `PaymentChecker`, 404 and exits | No 404 for a key that was decided before the call; no exit for a failed database | Stricter |
| `ProgressChecker` | An archive's heights include released objects | As strict. Without a bucket the sets are unchanged. With one, more blocks count as recoverable, and `BucketChecker` adds conditions |
| `LedgerChecker`, `IntegrityChecker`, planted bugs | Additions, and the context lines of two patches | As strict |
| `promises/use_inboxes.py` | The outsider's exit code was no longer checked, because `inbox tail` now fails after `key_unavailable` | **Weaker, and restored:** each run must exit with 1 and name its ordinal. A crash after the line had passed |
| `security/http_credentials.py` | The expected warning for an empty `ca.pem` no longer named the file | **Weaker, and restored** |
| `security/hsm.py` | The start with an erased wrapping key now uses a backup directory | As strict. It expects the same error, on a backup that has no other shares. The earlier setup now must start, which is a documented fix |
| `reader/kafka_exactly_once.py` | The kill inside an open transaction uses `exactly.once.support=requested` | As strict. That step needs `transaction.boundary=interval`, which `required` now refuses. The worker uses the same transactions, and the other steps keep `required` |
| `gateway/exactly_once.py` | An instance that exited at its start was restarted | Stricter: no exit is allowed |
| `upgrade/` | Code moved. The check deleted the genesis shares itself, and now waits for the validator to do so | Stricter. The default is still 0.3.0, and CI also runs 0.4.0 |
| `archive/object_storage.py` | The store's setup moved | Unchanged |
| `end_to_end/` | The first change also renames a member; recipients have several spellings | Stricter. **Gap:** no longer draws a refresh of the shares without another change, which `security/hsm.py` covers |
| `observer_deployment.py` | Two JVM options | As strict: the validators run with their defaults |
| `benchmark_readers.py`, `benchmark_interfaces.py` | They set `shares_key_blocks` | The workload of 0.4.0, but **no longer the default configuration.** `docs/performance.md` and the known issues say so |

## Status 422

The manual permits 422 for a `PUT` whose key's outcome *a start has read*, once that receipt is older than the retention. The checker accepted more:

- an outcome that an instance had read in its own session, as soon as any later `open_session` existed or any journal had been restored. A gateway that marked every stored outcome as replayed at each start would have passed;
- an old entry that a newer, retained entry of the key had replaced.

`ReplayRecorder` now tells the checker which receipts an instance reads without a session of its own. Only those justify the 422, and only the key's newest entry at the time of the call or a later one, unless
instances have run with different journals. Seeds 1 to 575 pass with it; the last 500 had 8,101 answers with 422. The manual's upper bound of 7 days is beyond any simulated run, and only `KeyReuseTest` covers it.

## "Or deferred for one"

`docs/guarantees.md` now says that an instruction that is deferred for a unit when an outage begins can become final after its deadline by the wall clock. **That is a limit, and hides no fixable bug.**
An envelope is deferred only for deadlines that have already passed. Without the deferral it would have entered a unit at that moment, so its other deadlines are exposed exactly as in
[the case that cannot be fixed](bugs/k12-final-after-deadline.md), and its timestamp is still at most the deadline. Restarting the deferral after a pause would spare these few instructions, but whoever can make rounds
pause could then [defer an envelope without a bound](bugs/deadlines-expire-after-pause.md), and the application's rule would stay the same. A payload that is staged ahead of its unit is exposed in the same way.
