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

## Protocol version 5 (model-written)

A model that wrote none of these checks reviewed those that [the review of version 5](review-version-5.md) had left.

| Check | Verdict |
|---|---|
| `ClientModel` | **Weaker, and restored.** No seed produced a stale entry either. Half of the uncoordinated clients' sessions are now checked, and `SessionKeyModel` decides every entry: 572 stale ones in 200 seeds. It [found a bug](bugs/key-repeated-within-envelope.md) |
| `PaymentChecker` | **Weaker, and restored.** It used the product's equality, which omits four bytes. They must now be equal, or in a checked session be an ordinal from its start to the entry |
| `PayloadAttackTest`, 14 s in place of 7 | As strict. The run of 7 s passes both assertions today: 672 ms, and 350 staged units where 499 are permitted. That of 14 s has 675 ms and 818 of 918 |
| `VariantQuotaTest` | As strict. It drops `LagNotice` to keep its validator lagging, and asserts that lag |
| `TargetLatencyTest`, and the rest of `e8c86210` | Stricter: it asserts that nothing is refused. The other change is a new test |
| `scenarios/README.md` | No scenario lost a limit. `withhold` gives a staged payload to more validators than its unit, and `skip_staging` keeps the plain attack |
| `checks/end_to_end` | **Restored:** it draws a refresh of the shares by itself again, before the renaming |
| `VoteChecker` | Sound, with a gap: it keeps confirmations by creator and round, not by digest |
| `LiarPayloadMonitor` | **Loose, and not tightened.** One confirmed payload exempts all of its creator's units for 96 rounds, and it permits six full units per liar. No liar of the simulator gets a payload selected but never confirmed, which is how an independent test filled the log |

**Staging in random seeds.** 200 seeds had 13,652 staged units, 1,209 mutated staging messages, and an effect of every lie on payloads. `SeededRunTest` now requires eight of those counters. A fifth of the seeds with liars and
a `gc_depth` of 16 or more now skip staging from the start. On hosts, seeds alone then caught `link-unconfirmed-units` in four ranges and `no-sender-window` in one. Two and five other ranges ended at their time limit, after 11 to 136 seeds. Both keep their scripted tests.

**Planted bugs.** Three are new: `reject-read-key`, `accept-unread-key` and `read-ordinal-in-unchecked-session`. `no-key-directory-retry` is caught by seed 29. `obsolete-next-session` violates `no_forgery` with seed 162; by reading,
its earlier `agreement` is the same forgery, which validators judged differently. At `73162cca`, hosts caught 44 of all 47 within their time limit. A later build caught the other three: `erase-shares-at-ready` with seed 353,
`ready-while-unconfirmed` with seed 327, and `stop-units-at-boundary` with its test.

**Seed 9099** was [a bug of the product](bugs/expired-units-left-the-window.md).

**Two of 30,000 seeds failed at `73162cca`, and the checker was changed.** In 53001903 (`confirmed_parents`) and 53006387 (`bounded_log`), honest validators had just restarted. They had forgotten the demand, began a new one three rounds
ahead, and meanwhile linked a liar's units through the pacer. A validator that had not restarted then got those units from them, or saw them ordered. The checker assumed that an honest validator confirms whatever it links, but it
sends that vote only when asked. An honest link now counts as a confirmation. The first validator that links a unit after its grace rounds is still checked, and both planted bugs are still caught. Keeping the demand across a restart was not
built: the gap is a few paced rounds, and liars cannot cause it. This change of the checker has had no review by another model.

## Checks that earlier releases weakened

| Check | Now |
|---|---|
| The lab's and the model's `submitAsync` | Both can call `submit` again. The onset of a jump to three times the capacity is an expected failure in `CreditModelTest` |
| `GatewayLoadTest`'s cap of 200 instructions | The cap stays, because that test runs in real time. `FullClusterRefusalTest.refusesTheExcessOfALightGatewayThatHasJustStarted` has one such gateway without it, and passes |
| The end-to-end driver spared starts without a database or on a full disk | **Restored.** Its first run [found a bug](bugs/database-stop-during-start-exits.md). That run and the second also restored a backup that preceded the journal's tables, after which the manual requires a restart; the driver now makes it. The third run of seed 49 passed, with 28 faults on three cores. Whether a validator started on a full disk in it was not checked |
| The end-to-end rules for `submit` | **Restored,** with four new planted defects; all 35 are reported. A killed command may skip no paid line, exit code 0 needs every receipt, receipts of every kind are matched, and a line that is called final must be paid |
| `forget-envelopes`, `no-data-scrub` | **Restored:** `returned_envelopes` with seed 3, and `repaired_history` with seed 101 |
| `lyingProxiesKeepThePromise` | **Restored** for flooding and withholding proxies, and passes. Its assertion that the liars were proxies is omitted: the harness observes only deliveries to honest validators |
| Hostile links with pruned receipts; the medians in `BacklogFetchTest` and `FloodPacingTest` | Already restored |
| Four [adapted reproductions](earlier-reproductions.md) | Not restored. Three have lost their mechanism or command. The revoked gateway's case is in `EpochAccessTest` |
| `authentic_entry` | **Restored:** a receipt may have no attribute but a plain request digest, with a planted defect |
| Tests that passed by their seed | `ModelSeedsTest` adds seeds 2 to 7. Slow hosts pass all. The cold start misses 3 s with seeds 2 to 4 (3,250, 3,010 and 3,010 ms), which is an expected failure |
| The HTTP gateway's figures over 60 s | **Not measured;** that needs an idle machine |
| `PrunedReceiptsTest` on PostgreSQL | **Restored.** The class takes 193 s on three cores, half of it new |
| The upgrade from 0.1.0 with failures and reconfigurations | The default again, and it passed once. But **CI runs `--short`**, because the whole form takes about 10 minutes in place of 3 |

## Tests that the later fixes changed

The review covers every removed or changed line of tests, checks and planted bugs from `a133785f` to `f7a01427`. None was found weaker.

| Test | Change | Verdict |
|---|---|---|
| `CreditModelTest`, `submit` in a slight overload | The worst window replaces the settled period | Stricter |
| `EpochChangeTest.changeKeepsABlockTimeThatWrongClocksHaveAdvanced` | Restarts all validators after the clocks' step | As strict. Block time no longer follows a step otherwise, and the assertion still requires the day |
| `Pkcs11HsmTest.listsTheWrappingKeysOfOneScope` | Deleted with the listing | `ValidatorSecretsTest` still requires that another scope's key survives |
| `ObjectFailureTest.transfersContinueDuringASlowListing` | Ends at height 409 in place of 405 | As strict. The test was new, and an unfinished file counts as lag |
| `RequestBodyTest` | Advances the clock by an hour before it expects 429 | Stricter |
| `GatewayHistoryTest.signsNothingBeforeItClosesAtAPrunedOrdinal` | `PRUNED` takes 0.5 s, as at real validators | Stricter |
| `OverloadMonitorTest` | The pause's setup moved, and a longer case is an expected failure | The earlier assertion is unchanged |
| Ten marks of expected failures | Removed | Limits and workloads are unchanged |

## A last review against release 0.4.0 (model-written)

Another model, which wrote none of these checks, read `git diff 970ee89 b6a7faf4` for each of them.

| Check | Verdict |
|---|---|
| `checks/upgrade/upgrade.py` | As strict. From 0.3.0 it has the same steps, and `--short` is exactly what release 0.4.0 ran from 0.1.0. Waiting for the erasure of the genesis shares is stricter. It activates version 5, so no check activates version 4 with this release |
| `checks/end_to_end`, the driver | **Weaker, and restored.** It restarted the gateways at a restore unless one had been ready when the backup was drawn, so a backup during any outage spared the restore under running instances. It now remembers whether the database has its tables |
| `checks/end_to_end`, the rules | Stricter. A receipt of another kind now counts as an answer, but must belong to an unpaid line, and excludes exit code 0 |
| `checks/promises` | Stricter |
| `PaymentChecker` | Stricter for 404, exits and digests. It accepts one more 422 than in release 0.4.0, which [replaced a false `final`](bugs/key-outlives-retention.md), and only under the manual's conditions |
| `ClientModel` | As strict. A stale entry skips the rules for expiry and delivery, but has fixed bytes, and `SessionKeyModel` must predict it |
| `VoteChecker`, where a link counts as a confirmation | Sound, because the first validator that links a unit is still checked. **Tightened:** a link counted for every variant of that creator and round, and now counts for its digest only. Votes still count by creator and round |
| `LiarPayloadMonitor` | New, so nothing is weaker. It stays as loose as described above |
| `scenarios/README.md` | Only additions. No scenario of release 0.4.0 has changed |
| The upgrade from 0.1.0 | **CI runs it whole again.** It passed in 1,167 s on two cores of a busy machine. CI took about 25 of its 90 minutes with the short form, and runs three jobs at once |
| `lyingProxiesKeepThePromise` | **Its assertion that the liars were proxies is back,** and passes. The harness now observes deliveries to liars, without which the original assertion cannot have passed either |
| `GatewayLoadTest`'s cap of 200 instructions | **The case is restored in simulated time,** as `CreditModelTest.refusesTheExcessAndFinalizesTheRestAmongValidatorsThatKnowNoCredit`: default gateways at three times the capacity, within the limits that apply with credit. Members within their share have 1,740 ms, the settled p99 is 5,160 ms, and the worst window 11,590 ms, which is the known issue. Without its cap, the test with sockets passed 10 of 10 runs on two busy cores, but refused only after 26,000 to 41,000 of its at most 72,000 submissions. That depends on real time, so the cap stays |
| The reproduction `sqlite-backup-never-ends` | **Restored** as `checks/gateway/sqlite_backup.py`, which takes the command from the manual, restores the backup and repeats every key. It fails with `.backup`, and passed with 62,119 keys. Its first version passed with `.backup` too, because callers that wait for one block leave pauses between commits; it now has paced senders. It takes 4 minutes, and is not in CI |
| The other three adapted reproductions | The revoked gateway's original assertion is an expected failure in `EpochAccessTest`. The fence and voting in version 1 no longer exist, so those two cannot be restored |
| The HTTP gateway's figures over 60 s | **Still not measured.** Five cores of a busy machine were saturated by the 4,000/s of both gateways. SQLite had a p50 of 758 ms and a p99 of 22.8 s, while the plain gateway refused 45,668; PostgreSQL had 221 ms and 2.2 s. One run each, with builds beside the first. Every payment was in the order once |

## Tests that the last fixes changed (model-written)

The same model read every removed or changed line of tests, checks, scenarios and planted bugs from `b6a7faf4` to `f2752c78`. No passing test became weaker, and every planted bug still applies. Its own changes, which are listed above, had no second reader.

| Test | Change | Verdict |
|---|---|---|
| `OverloadMonitorTest.backlogOfAPauseThatDoesNotShrinkCausesNoRefusal` | This expected failure was deleted | Accepted. `CreditModelTest.busyOrderedGatewaysDrainTheBacklogOfAPauseInSlowRounds` has the same symptom with whole gateways. Its own case, a backlog that never shrinks, was not fixed and has no test now |
| `CreditModelTest.busyOrderedGatewaysDrainTheBacklogOfAPauseWithoutARefusal` | New | It passes with seeds 1 to 8, while [one of 24 seeds](bugs/pause-refuses-ordered-submit.md) refuses payments. That remainder is a known issue |
| `SqliteGatewayTest`, `PeerMessageTest`, `SqlJournalTest`, `SeededRunTest` | Further cases or arguments | Stricter |
| `StagedPayloadsTest`, `ClientAuthoritiesTest`, `SyncServerTest`, `ReaderServiceTest`, `OfflineArchiveTest` | Setup moved into helpers | As strict |
| The gateway model | A payload size and load per scenario | The earlier scenarios keep their values |
| The simulator's `confirmSession` | It also compares ordinals | As the product does. The checkers are unchanged |
| `trust-journal.patch` | Its context | The same defect |
| Removed marks of expected failures | | Limits and workloads are unchanged |

## A last review

Another model read every change to an existing test or check from `b6a7faf4` to `c7b4de00`, and found no passing one weaker. It objected to the deletion of `OverloadMonitorTest`'s expected failure, which is restored.
Two new tests in `CreditModelTest` are loose: one bounds only the mean p99 of eight seeds, at 4 s, and `refusesTheExcess…KnowNoCredit` asserts no refusal. They were left.
