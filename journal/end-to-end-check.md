# End-to-end check

The [promise check](promise-check.md) faults validators under library clients, and each other check faults one service. No run had put
the HTTP gateways, their database, the HTTP readers and an observer under the same overlapping faults. [This check](../checks/end_to_end/README.md) does.
It was written from the requirements and the manual of release 0.4.0, before reading the code under test. The list below is model-labelled.

## Promises

| Source | Promise | Rule, or why there is none |
|---|---|---|
| Guarantee 1 | Honest validators never output conflicting orders | `conflicting_order`, also for every directory just before its loss |
| Guarantee 2 | A position that a client was told survives any crash of any validators | `lost_position` |
| Guarantee 3 | Positions only grow, without gaps, and an instruction appears once | `position_gap`, `ordinal_gap`, `double_payment` |
| Guarantee 4 | With a quorum, p99 is at most 3 s | Only progress (`no_progress`). Twenty JVMs on five cores give no meaningful latency |
| Guarantee 5 | Overload is refused explicitly | `silent_drop`, `refused_but_final`. The bursts reach 429 only in some runs |
| Guarantee 6 | Work and memory stay bounded | Not checked, beyond a heap limit of 1.5 GB |
| Guarantee 7 | A forker is muted, and no honest validator is | `honest_validator_muted`. The summary lists the proven forkers, but no rule requires them, because a liar may be down during its fork |
| Guarantee 8 | A validator resynchronizes after 10 minutes at full load | Only outages of up to 35 s at about 100 payments/s: `no_progress`, `incomplete_history` |
| Guarantee 9 | No validator forges an instruction or a receipt; outsiders have no access | `forged_instruction`, `forged_receipt`. No outsider takes part |
| Guarantee 10 | A key is paid once, and no final answer is contradicted, whatever happens to the journal | `double_payment`, `contradicted_answer`, `wrong_answer` |
| Guarantee 11 | An inbox is complete and in order; only the parties read a sealed payload, and all read the same | `incomplete_stream`, `wrong_inbox_entry`, `plaintext_leak` |
| HTTP gateway | After 202 the service continues by itself, also after a restart | `silent_drop`, unless the journal was lost since |
| | 429, 400 and 413 have no effect; only an invalid payment gets the last two | `refused_but_final`, `wrong_answer` |
| | 404 means that the journal lacks the key; 409, that another payload has decided it | `wrong_answer` |
| | `cancelled`, `expired`, `undeliverable` and `revoked` are never paid, and each has its cause and receipt | `wrong_answer` |
| | An instruction is never final in a block after its deadline | `final_after_deadline` |
| | It may be stopped by any signal; a standby takes over; a stale or empty journal needs no operator | `no_progress`, `unplanned_exit` |
| | With archives, nothing is answered with 410 or 422 | `wrong_answer` |
| `submit` | Positions follow the input, and the error gives the state of every line without a receipt | `position_gap`, `silent_drop`, `refused_but_final` |
| HTTP reader | Any page may be repeated; no entry from the next cursor on is below the watermark | `incomplete_stream`, `false_watermark` |
| | The cursor stops at `key_unavailable`, and an added key is found without a restart | The same, and `no_progress` |
| Inboxes | Plaintext reaches no validator, journal or log | `plaintext_leak`: raw, hexadecimal and Base64, in every file |
| Observer | It alters and omits nothing, and needs no command after a crash, a restore or a wipe | Member 0 reads only from it; `incomplete_history` |
| | A promotion cannot fork, also when the first site returns | `honest_validator_muted` |
| Storage | A wiped, restored or damaged directory recovers; an archive gets every block | `no_progress`, `incomplete_history` |
| Reconfiguration | Positions and duplicate detection continue; clients follow; receipts verify with the genesis file | All rules, across a refresh and a change of members and keys |
| Upgrade | A rolling upgrade from 0.3.0 loses nothing; pending payments and known keys carry over | All rules, with `--upgrade` |

Not exercised: history that every validator has pruned, object storage, HSMs, Kafka, the TypeScript client, a CONNECT proxy, absent members and disclosures.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to run liars | `nauset-lab host` writes its own directory and genesis, so it cannot join a cluster of release 0.3.0 or be wiped by the driver | Start the class that `host` starts, on the files of `cluster init`. It also provides power losses |
| How to identify a sealed payment | Decrypt it in the checker, but the standard library has no AES | Every recipient has a reader, and the checker compares what it read with the digest that was sent. A repeated key digest is a second, independent sign of a double payment |
| Where the reference order comes from | Merge what the readers saw, or export it at the end | The export. f + 1 honest archives make it complete, and so any 410 or 422 is an error |
| When to read a directory that is about to be lost | At once: that took up to 60 s on busy cores, so no wiped validator returned quickly | Copy it, and read the copy at the end |

## Finds

No run has shown a violation by the product.

- **The checker was wrong once.** Seed 15 reported six wrong receipts of `submit`. An earlier, killed process had used the numbers of lines 1 to 98,
  so the first printed receipt was that of line 99, as the error said. The checker had paired receipts with lines by index. It now
  parses the error, and also requires that the lines which it calls never final, or not submitted, are not paid. The same record then passed.
- **An empty journal is slow to recover.** In seed 26 a gateway refused new keys for 86 s on saturated cores. On that data, a replay of about 9,000
  receipts from up to 6,500 blocks took 24 s, with 4.9 s of CPU time in the verifying threads. The cost is one checkpoint per block, from ordinal 0, so
  a week with a receipt in every block would need about three CPU hours (calculated). The manual now says so. A backup avoids it.
- **A lying validator exits** if its scenario has two overlapping `forge` faults, because the second decodes the first one's malformed envelope. That is
  test code, and the schedule no longer repeats an action while it runs.
- **Seed 49 failed with seven exits, all at a start.** Six were of a validator under the lab's `disk_full`, which does not get back the space of
  the deleted `reserve` file. So a restart on a full disk is left to `StoreCrashTest`. The seventh was a gateway whose database was killed while it
  started. That is by design, but the manual had lost the sentence, and has it again. The checker still reports every exit: the driver now
  delays such a start, or the fault. Seed 49 then passed.
- While both sites of a member run, they log some honest peers' bulk replies as "malformed" and close that connection, probably because the reply is
  to the other site's request. No run showed any other effect, and it is not fixed.

## Runs

Each used five cores of a busy 32-core machine, often beside a second run. `u` marks `--upgrade`.

| Seed | Commit | Validators, liars | Faults | Entries | Requests | Recovered keys | Result |
|---|---|---|---|---|---|---|---|
| 2 | bffe4112 | 4, 1 | 29 | 12,182 | 22,066 | 321 | Passed |
| 3u | bffe4112 | 7, 1 | 32 | 17,657 | 28,768 | 0 | Passed |
| 4 | bffe4112 | 4, 0 | 25 | 21,390 | 43,591 | 3,962 | Passed |
| 15 | bffe4112 | 4, 1 | 34 | 17,951 | 38,035 | 878 | Passed with the corrected checker |
| 12 | bffe4112 | 4, 0 | 29 | 27,234 | 56,041 | 1,688 | Passed |
| 30u | bffe4112 | 4, 0 | 28 | 25,202 | 42,395 | 1,876 | Passed |
| 21 | 7756cae8 | 7, 2 | 48 | 8,023 | 18,781 | 252 | Passed |
| 26 | bffe4112 | 4, 0 | 40 | 23,414 | 51,550 | 7,361 | Passed |
| 20 | 7756cae8 | 4, 1 | 85 | 16,709 | 54,137 | 2,324 | Passed |
| 34 | 362cf911 | 7, 0 | 59 | 16,075 | 37,386 | 2,491 | Passed |
| 49 | 362cf911 | 4, 0 | 52 | 20,070 | 41,368 | 3,833 | Seven exits at a start |
| 51u | 362cf911 | 4, 0 | 40 | 20,793 | 41,817 | 3,498 | Passed |
| 49 | 362cf911 | 4, 0 | 41 | 21,031 | 51,850 | 332 | Passed |
| 56u | 362cf911 | 4, 1 | 39 | 22,717 | 35,923 | 2,277 | Passed |
| 16 | c702eebb | 7, 2 | 53 | 5,329 | 11,267 | 394 | Passed |
| 106 | c86af795 | 7, 0 | 44 | 13,297 | 32,671 | 6,894 | Passed |
| 104 | c86af795 | 7, 1 | 46 | 11,457 | 21,531 | 848 | Passed |
| 107 | b5515d36 | 7, 1 | 44 | 10,655 | 33,511 | 1,248 | Passed |
| 102u | b5515d36 | 4, 0 | 35 | 15,250 | 27,864 | 2,950 | Passed |

The faults lasted 120 to 300 s per run. The driver grew between the runs: promotions, revocations and late keys begin with seed 15, and full disks with
seed 34. A first trial of 60 s, seed 1, also passed. The checker reported all 31 planted defects in the second record of seed 49, and the first 30 of them in
those of seeds 1 to 3.

## Review

A second model read the changes that followed seeds 15 and 49, and two changes of planted bugs. It ran nothing, and did not see the seeds' records. The verdicts are model-labelled.
It found no hidden failure of the product, but each change checks less in some respect.

| Change | Justified? | What is weaker |
|---|---|---|
| Seed 15, the checker | Yes: after a conflict, receipt i is not that of line i. The rule for refused lines is new | A killed `submit` may now omit a receipt between two printed ones. Missing receipts no longer require a nonzero exit code. Receipts of other kinds than `instruction` are not matched with lines. As before, lines that the error calls final need not be paid |
| Seed 49, the driver | Yes: `FaultyDisk` fails writes whatever was deleted, and the manual of 0.3.0 already calls a start without the database an error | Both failing cases were removed from the schedule. The second run had 41 faults instead of 52, so it is no replay. `StoreCrashTest` covers the store's start on a full disk, not that of a validator process |
| `forget-envelopes` also accepts `progress_outcomes` | Yes: seeds 7, 59, 138, 169 and 182 report that invariant, which is the bug's direct effect | `returned_envelopes` did not detect the bug in that run, contrary to [the earlier entry](promise-check.md). No planted bug now requires that invariant alone |
| `no-data-scrub` names a scripted test | The test asserts the repair, and fails with the patch | Random seeds no longer have to detect a missing scrub of the data directory. The commit does not say how many seeds missed it |
