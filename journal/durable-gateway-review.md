# Independent review of the durable gateway's sessions

The Spin model idealizes the reader of version 3 receipts, and omits the journal's checks. So a model that had written none of the code
read it against L1 to L5 and G1 to G9, and tested processes. The aim was a key paid twice, a lost key, or a wrong answer.

## Findings

All came from reading. None breaks the session argument; four are in the migration.

| Fault | Reproduced on processes | Result |
|---|---|---|
| A start cancelled a pending payload by the genesis' `max_payload_bytes`, although the limit had been raised | Yes: `cancelled` without a `DELETE` | Fixed: the limit applies only in an open session |
| After a renumbering, a 200 had another `sequence` than its receipt | No | Fixed in the HTTP gateway |
| The receipt that decides a converted pending row could expire before a session started, and the row was signed again | No | Fixed: nothing expires until then |
| An old outcome overrode the newer receipt of a key that was reused after its retention | No | Fixed: the later entry counts |
| One flipped bit in `next_ordinal` of a 0.3.0 journal skipped a pending row's receipt | Yes: paid twice | Fixed by a bound, which is exact unless a fence is unfinished |
| One flipped bit in a pending key of a 0.3.0 journal gave its receipt to another key | Yes: the retry paid again | Open at the time: that format has no checksum. The key's tag in the order could show the damage, but is not read again. [Fixed later](bugs/flipped-pending-key.md) |

A flipped payload was recovered from the receipts. A changed `sequence` or `open_tag_offset` gave 410, and one payment.

A wrong guess: the first fault was expected at every restart, but two attempts passed, because the client keeps its epochs in
`genesis.epochs.json`. It appeared without that file, as on a new host, while the validators were down. Deadlines at 1970-01-01 were also suspected, and expire correctly.

## Random faults

One run, before the fixes, began with release 0.3.0 on four validators and activated version 4 under load. Two gateway keys used SQLite, and one PostgreSQL.
Clients sent 8,111 keys with repeats, other payloads, deadlines and cancellations. There were 14 faults before the activation: stops,
a pause, restores, an empty journal and second instances with copied journals. There were 18 after it: kills, restores of both formats, an empty journal, copies,
damage and `nauset submit` on the same key. Each validator was killed once, one lost its disk, and one gateway key was revoked.

Every reply was compared with `nauset tail`. No key was paid twice, had two outcomes, or got a wrong 404, 409, 410 or 422. Of two SQLite files with flipped
bits, one was refused as corrupt. The other was still recovering after 25 s on an overloaded machine, and the run replaced it, so its repair was not observed to finish.

## Not covered

These were only read: pruning (G6), another request secret (G7), the end of the key retention, and the standby's takeover (G8). Not tested: journals
of release 0.2.0, a paused instance of this release, a restore under a running instance, memory snapshots and lying validators. The random run was not repeated after the fixes.
