# A trial of inboxes and acknowledged parents (model-labelled)

A model that wrote none of the code read both mechanisms, and ran them across pruning, epochs and recovery. The machine's load average was 80 to 265, so no real time here is a measurement.

## Inboxes

It found one fault with four causes: [a removed member's inbox ended early](bugs/removed-inbox-ends-early.md). It saw no wrong watermark, and no two readers with different payments.

The promise check's part `inboxes` kept every block everywhere. It now also wipes a validator, prunes until one archive is the only honest source, and runs the TypeScript reader. With the fix
reverted it reports `complete_inbox` for both languages. Its first version waited in vain for pruning: retention removes whole segments of 128 MiB, so the part must restart the validators.

| Tried without a find | Result |
|---|---|
| A member that is added after pruning | A sealed payment before its key was not accepted. It read its four entries without a pin, from its own validator, and from a pruned one |
| That member's new validator, and a new observer, after a snapshot and backfill | Each served another member's 4,500 sealed entries |
| The added and the removed member through that observer | 4 and 120 entries. The latter then got `UNAVAILABLE` with the observer's claim |
| `reader serve` through the observer, with an empty keyring | The cursor and the watermark stopped at the first entry. A disclosure of a pruned entry opened the 40 entries of its key block, and the key files opened the next page, without a restart |
| A search of all validators' and the observer's files and logs | No sealed plaintext |
| 400 simulation seeds from 7,700,000 | All passed, with 19,258 entries read, 1,800 lies rejected, 2,014 `PRUNED` answers, 5,185 key publications and 289 epoch boundaries |

No counter showed that a simulated reader ever met an archive. `inbox_slices_from_archive` now does: 64 in seeds 1 to 60. The simulator seals nothing, so it checks completeness and not secrecy.
Object storage and hostile senders were not run here; `checks/archive/object_storage.py` and [the review of sealing](review-sealing.md) cover them.

## Acknowledged parents

No run had a stall, a lost instruction or a muted validator.

**A mixed cluster.** Four real validators, two of release 0.3.0, had two gateways that each offered 1.2 MB/s in bursts of 600 KB. One old validator was killed and upgraded, a new one was
killed so that every quorum needed the other old one, and returned wiped. Then all were killed, three returned, and version 4 was activated. Two validators pruned. Ordering continued in every phase,
and at the end of each no validator was suspected or muted. The new gateway got all 5,340 receipts. The old one stopped at the activation, as the changelog says.

**A busy creator beside flooders.** [The review](review-acknowledged-parents.md) calculated that its heavy units can fall below the floor. A simulation of 64 validators was ended at 20 GB of memory,
so the runs have fewer, with the unit limit scaled up to keep a unit's wait at the pacer near the calculated 1.9 s. Links are unlimited. Each row is one run.

| Validators | Liars | The busy validator's load | Result |
|---|---|---|---|
| 10 | Three flood and acknowledge selectively | 5.8 MB/s | A p99 of 1.5 s, and no refusal |
| 13 | Three flood, and four acknowledge selectively | 5.6 MB/s | A p99 of 1.3 s, and no refusal |
| 16, scripted | Four flood, and one sends empty units that link neither them nor the busy validator | 8 MB/s, units of 2 MiB | About 1.2 MB/s for 8 s, and a lag of up to 85 rounds |
| The same | The same | 8 MB/s, units of 2.4 MB | The same for 8 s, and a lag of up to 78 rounds. 37,080 instructions were refused, and none was requeued |

The lab's liars probably miss the case because their units become unlinkable, so that every quorum needs the busy validator. The scripted ones lost their effect after 8 s, for a cause that was not traced.
So no unit fell below the floor, but the limit of 6 MB/s / (flooders + 1) is real, and liars that answer fetches may sustain it. These runs have no forwarding and no gateways that change validator.
It stays open as `BusyCreatorTest.floodersDelayNoBusyCreatorThatNoQuorumNeeds`, whose lag is 31 rounds after 2 s, and which passes without the flood.

One run seemed to stop ordering instructions for good. The script had not resent the refused ones, so its later numbers were beyond `sequence_window`; with a larger window they were ordered.

**Not run.** `HeavyUnitPacer` keeps a unit's cost in its creator's finish time when the unit leaves as usual, ordered or below the floor. During a long flood, that creator's later heavy units could
therefore wait behind the flooders for more than their share. Long-term memory and log growth were only read: each table is bounded by the floor or by a window.
