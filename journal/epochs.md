# Epochs

## Problem

The committee was fixed for ever: a muted validator or a departed bank used up one of the f faults for good. The core sized every
table by n, started at round 0 and took its members from the genesis. A change had to pause finality for well under 2 s, and had to
leave the bytes of a cluster that never changes as they were. [Resharing](resharing.md) has the key exchange.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Does one core change its committee, or does each epoch get a core? | Resizing about 25 components in place; or a restart from snapshot H, a path that every crash already tests | A core per epoch. Only the ledger, the queue and the connections outlast it. The DAG's first round needed changes in four classes |
| Which index does the network use? | Committee indexes, with new connections in each epoch; or member indexes | Member indexes, translated in one adapter. No handshake lies in the pause |
| How does a validator without a vote follow? | The voting core with an index outside its tables; or a core without a DAG | `FollowerCore`, which reuses the chain and the synchronizer |
| How does it learn of new blocks? | The first design used long-polled requests, a new server state | A status after each block. On hosts, the joining validator entered the epoch 168 ms after the first member and 49 ms after the last |
| Where are epoch proofs stored? | As safety records, which are copied every 32 rounds, at about 50 kB per epoch; as files in the data directory; or with the keys | With the keys. A wiped validator then still knows its peers |
| How are old built blocks read? | With a table of epochs in the store, which offline readers would need too; or from the record itself | The record holds its epoch's parameters, 57 bytes per block. `gc_depth` cannot change, because recovery and retention use it before any epoch is known |
| How does a validator cross several epochs? | Counting claims per committee inside the synchronizer; or a second, small downloader | The second. The synchronizer keeps one committee |
| How does a record share a unit with envelopes? | Reserving space in the queue; or not sharing | Not sharing. It delays one validator's envelopes by one round, about three times per change |
| Does a joining validator ask its peers before it signs? | Skipping that saves a round trip at the boundary, but an unmarked restore would then fork | It asks. That took 356 ms on hosts, in a cold JVM |

## Flaws found in the first design

- It ignored a creator's records for the epoch after one badly signed record. That is replicated state, but a downloaded block holds
  only accepted records and cannot reproduce it. One liar could also have made upgraded validators' snapshots differ from those of
  release 0.1.0, without any approval. The creator is now treated as a forger, which is local.
- It required a confirmed signing record for `ready`. An absent or muted member that has lost its disk cannot recover, so no refresh could
  ever have reinstated it. Such a member is now exempt.
- A validator that knows the next epoch's proof must still sign in its own epoch: the proof holds checkpoint H, but not those below it.
  So the entered epoch is recorded separately, after the log is durable.

## Failures and wrong guesses

- 11 of the first 100 seeds failed `progress_outcomes`. The queue holds an envelope while an ancestor has a copy, until the certified
  height has passed it, and the hold referred to the old DAG, whose height never moves again.
- A start record's new keys were checked before its approvals, so any validator could have cost its peers up to 512 point
  multiplications per unit. Reading found this; no test did.
- Three planted bugs are too rare for seeds. Stopping unit creation at H passed 1,744 seeds, and a retired validator that serves no old
  blocks passed 1,307. Clearing `unconfirmed` early needs a recovery of 5 s inside a boundary, and was not tried with seeds. Each has a
  scripted test instead.
- A timed simulation of growth from 64 to 150 ran out of an 8 GB heap.

## The pause

`./nauset-lab simulate --seconds 10 --processing-ms 2 --change-at-seconds S`, seed 1, with the boundary inside the measured
10 s. It charges no CPU time. The first design had estimated 2.3 s for 64 validators on `global`, and over 3 s with f crashed.

| Profile | Change | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|---|
| `atlantic` | Refresh of 64 | 262 | 384 | 575 |
| `atlantic` | The same, with the 21 best-connected crashed and absent | 425 | 682 | 849 |
| `global` | The same | 937 | 1,608 | 1,873 |
| `atlantic` | 22 to 52 | 270 | 478 | 621 |
| `global` | 22 to 52 | 597 | 1,197 | 1,339 |
