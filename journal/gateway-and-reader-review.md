# Independent test of credit, sealing and the readers at the durable gateway

A model that had written none of the code tested processes as a user, and compared every recorded reply with the order. The aim was a key paid twice, a
contradicted answer, a lost payment, a refused payment that became final, or a wrong page. Only one stale page was found. All runs had four validators on four cores
of a busy machine, so they give no latencies. Verdicts are model-labelled.

## Counters as keys

The [refusal of similar keys](bugs/flipped-pending-key.md) was expected to cost "a few keys per pending row". Callers with the documented retry loop paid equal payloads under `pay-1`,
`pay-2` and so on across the switch from 0.3.0. Nothing was damaged.

| Concurrent callers | Keys with 422, of all keys | With confirmation |
|---|---|---|
| 1 | 2 of 167 | 0 of 110 |
| 16 | 52 of 2,503 | 0 of 1,569 |
| 100 | 295 of 13,383 | 0 of 6,018 |

Each digit has up to four neighbours, so `pay-2703` still refused `pay-6703`, and would have for a week.

| Option | Judgement |
|---|---|
| Exempt a payload that the journal has under several keys | Those applications would pay twice after a flipped bit |
| Always answer 503 | The retry of a damaged key would loop until the retention ends, and then pay again |
| Let a `GET` confirm a key | The error tells the operator to look that key up, and a lookup proves nothing |
| A repeated `PUT` confirms its key | Not enough alone, by reasoning: the first caller's next key overtakes the other callers' retries |
| **That, with 503 in place of 422 for the first minute** | The retry loop absorbs the wait |

If a damaged row has become another real key, that key's `PUT` takes over the row's entry, and the original key pays anew: two keys, two equal entries. That count fails only if the other key has a row
too, so such a key is never confirmed. A caller that only polls with `GET` still gets the 422.

## A stale `key_unavailable`

Fourteen consumers with random cursors read an inbox of 27 MB through `reader serve`, and a missing key was then added. From 8 s later on, pages that began before its entries still
ended with `key_unavailable`, because only a request at an undecided entry read the keyring again. No cursor passed them, but a consumer that gives such entries up would have dropped readable payments.
Once the retry is due, such a page now ends before them. The same run then had no error in 7,295 pages. Opening a stream for every earlier cursor instead would have read the whole window again every 2 s.

## Found by reading

| Fault | Result |
|---|---|
| SQLite before 3.51.3 can lose a commit while another connection begins a checkpoint, which the [checkpoint thread](gateway-journal-rate.md) does ten times a second. The bundled driver is newer, but Spring Boot 3.5.6 replaces it with 3.49.1. Not reproduced | Such a version gets no thread, and checkpoints as release 0.3.0 did. Refusing it would have broken those applications |
| G8 exempted a holder that waits for credit without limit. One lagging or lying validator could keep the journal with an instance that reaches no other. Reproduced only on the state machine; beside a validator with a full disk, the takeover took 10 s | The exemption ends after a minute without a receipt. Requiring two reports would not help against two liars |

The `unordered_copies` liar also crashed itself, because it cleared a list that forwarding had indexed.

## Tried without a finding

| Run | Result |
|---|---|
| Random faults on three journals, from 0.3.0 through the upgrade: kills, freezes, restores, copies, damage, a revocation. One run with pruning, and one after the fixes | No violation |
| The same faults with sealed, unsealed and public keys, retries with other payloads and recipients, key rotation and retirement, pauses of the quorum, and one validator that told two lies at a time. Three runs, one with pruning | 7,731 keys with one entry each, 95 of them undeliverable. No journal, backup or log held plaintext |
| In those runs `tail`, `inbox tail` and `reader serve`, whose keyring got each key late, with jumping cursors | 11,109 pages equal to the order, 238 of them undecided, and no early watermark |
| G6 on segments of 256 KiB: a killed, a cut-off and a restored instance | 410 for exactly the pruned keys of an intact journal; 422 for a stale one until the override |
| G7: another request secret. G8: an instance that gets no replies | 422, or an exit on the existing journal; a takeover after 11 s |
| Readers at and below a pruned end | An empty page, and 410 |
| 120 senders, payloads up to 16 KB, a pause of 15 s, and nine kills each of an SQLite and an active PostgreSQL instance | All 54,836 keys with 202 were paid once without a retry, and none of 62,858 with 429. 10,024 lookups agreed, and no journal needed a repair |
| Size limits of sealing, invalid recipients, a recipient that leaves while a key is pending | As documented |
| Release 0.3.0 on an archive and a log with version 4 blocks: `run` with the new, an old and no log, `import-archive`, `init-archive`, `audit`, `export`; and on an SQLite journal of format 3 | No file changed |

**Left open.** `init-archive` replaces a lost marker with one of version 2, until the validator archives its next file. Meanwhile `import-archive` of 0.3.0 accepts the directory, and by reading would drop version 4 blocks from a file that it rewrites.

**Not tried.** Power loss under the gateway, a hostile sender's `invalid` entries, and keys that expire under load.

## Replaced checks

| Check | Verdict |
|---|---|
| Reproductions that only wait for one epoch fewer, or log another column | As strict |
| The flipped bit in a journal, the interrupted start on an upgraded cluster, the deadline in an earlier protocol version | As strict: the assertions stay or grow, and each set-up reaches the new mechanism |
| The SQLite backup under load | Weaker: a backup that failed counted as ended. With a check of the exit code it passes, in 1.2 s |
| `BlockTimeChecker` | Stricter: it checks more units, and lost only the branch for versions that no longer vote |
| The gateway's fence tests, merged into those of sessions | Two gaps. No test kept signing within the sequence window; `signsNoRowBeyondTheSequenceWindowOfTheOldestOne` does now. `PrunedReceiptsTest` no longer runs on PostgreSQL; it passed there once, and would double its time |
