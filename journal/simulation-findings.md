# Simulation findings

The simulator was the first test of the consensus core and of the core on the segmented store. Seeds are not listed,
because a seed means a different run after any change to the code.

## Bugs in the product

| Symptom | Rate | Cause | Fix |
|---|---|---|---|
| Exactly q validators stopped after a fork | 1 in 5,600 seeds | A parent's arrival released a forker's pending unit after the alert was raised and before the next sweep of pending units. No alert listed it, so peers could never admit the honest units built on it. | Admission checks for muting at the moment of admission. |
| A 1.4 MB envelope made Ed25519 throw | The first seed with large units and real cryptography | The library rejects messages above 1 MiB with an exception, and a genesis could allow 4 MiB envelopes. | `max_envelope_bytes` is at most 1,000,000. |
| All validators `ACTIVE`, no further block | 1 in about 10,000 seeds; seen with `gc_depth` 2 | Three of six validators decided three rounds at once from a unit that a liar had sent only to them, and paused because they were more than `gc_depth` above their checkpoint. No unit ever linked the evidence, so the others could not decide and no checkpoint formed. | Creation pauses no earlier than 64 heights above the checkpoint. |
| One validator never certified again | 4 in 1,550 seeds, once the previous fix let validators decide further ahead | It had decided past its peers' newest snapshot, so it refused that snapshot, while retention had removed its next block everywhere. | A snapshot at a built but uncertified height is accepted; the skipped blocks are backfilled. |
| Backfill never finished | 1 in 2,000 seeds | Two validators lacked the same lowest block, which retention had removed elsewhere. Each asked the other only for that block, and never for the later ones that the other held. | An empty reply moves that peer's backfill cursor on by one height. |

No seed broke a safety invariant of the unpatched code.

## Failures that were the simulator's fault

- A lane of 16 KiB could never carry a 64 KiB unit behind an alert certificate. Lanes now hold at least four maximal units.
- With `gc_depth` 2, a validator whose units always arrive two rounds late never gets one ordered. It queues its envelopes
  again for ever, and gateways finalize through other validators. `progress_outcomes` exempted such a validator until
  [K13](bugs/k13-late-dealer.md) was fixed.
- Backfill cannot obtain a block that retention has removed everywhere. The check exempts exactly those heights.
- The long run's heap grew by 35 MB per 500,000 units. A class histogram showed the checker keeping the envelopes of
  revoked gateways.

## Design choices

- **Reaching the coin.** Honest validators link exactly q parents through the `ParentOverride` port and avoid the same
  creators, which is what a hostile scheduler could force. With short `fixed_votes` in half of the seeds, 600 seeds made
  887 coin decisions.
- **Threshold substitute.** Shamir shares in the field of 2^61 - 1 keep the algebra of BLS, so a wrong or missing share
  really gives an invalid signature, and the combiner's fallback runs.
- **Pruning by local decisions.** The first patch only treated parents below the locally decided floor as satisfied. It
  survived 259 seeds; by reasoning, it needs a liar's invented weak parent and a decision from units that are not
  ancestors. The stored patch raises the whole floor, and failed 5 of 753 seeds.
- **Counting an unsynced unit** is caught by a direct invariant on the status, not by the reversed decision that it
  could cause.

## Starvation

Seven of the first 80,000 seeds from 1,000,000 failed the progress check. No seed failed a safety check.

| Seeds | Cause | Fix |
|---|---|---|
| 1,027,937; 1,039,262 | A starting validator kept each peer's first recovery reply. That reply named a unit which it never received and which no other unit linked. With f validators silent it never counted q - 1 replies, and the cluster needed its units. | A later admitted unit of the replier also confirms the reply. |
| 1,032,664 | A restarted validator knew that one peer forges, while the other two had forgotten it and formed quorums with the forger. It waited 200 ms for a quorum without the forger, but a new round restarted the timer every 100 ms, so it never signed. | One deadline bounds the wait over all rounds. |
| 1,046,927 | Two validators skipped five blocks by a snapshot, because their only source had released an earlier one. That source then lost its disk. A fourth validator requested the first skipped block forever, and the cluster needed its units. | After 10 s without the next block, a snapshot is requested too. The loss itself is closed by the rules in [skipped-blocks.md](skipped-blocks.md). |
| 1,061,190; 1,063,601 | Only faulty validators held some checkpoints. Honest ones installed their later snapshot, so no honest validator ever stored those blocks. | See [skipped-blocks.md](skipped-blocks.md). |
| 1,067,269 | An honest validator was 64 rounds behind, and a faulty one sent bad shares, so every checkpoint waited for it and the cluster ran at its pace. It fetched one round per round trip of 220 ms. The broadcasts that would have closed the gap waited 14 s for their parents and expired after 10 s, so it had to fetch every round. The first guess, a full pending buffer, was wrong: it held 360 KiB. | A pending unit does not expire while the quorum round advances towards it. With only this change the seed passed, with 158 fetch requests instead of over 1,000. Not tried: slowing the rounds while checkpoints lag, which would also cover a full buffer. |
| 2,021,753; 4,011,466: 2 of 104,000 later seeds | A unit was linked more than 32 rounds late. Its holders had ordered it, and answered no fetch for it, because such units are supplied as blocks. But that block lacked a checkpoint, which needed the requester's share. | Only units of certified blocks are left out of a reply. |

`StarvationTest` has a script for each cause, and each script fails when its fix is removed. The seeds were regression tests at
first, but any change to the code changes what a seed covers.

## A second alert

A wiped validator forgets its alert. If it links a forker's unit before it receives the proof again, it needs a second alert, and
peers signed only one. No seed stalled on this, but a script with seven validators did: with exactly q alive, no block for 60 s.

| Option | Verdict |
|---|---|
| Learn all fork proofs from the q recovery replies before admitting a unit | The signers of the first alert need not be among the repliers, and a restored backup already holds the forker's units. |
| Sign a new alert once the previous one is below the floor | A stalled cluster's floor does not move, and a colluder could have a forker's units admitted for ever. |
| Sign three alerts per sender and forker | Chosen. A liar obtains at most five certificates instead of one. |

A share now names its alert's digest. Otherwise a late share over the lost alert would mark its honest signer as an offender.

## Memory of uncertified blocks

Creation paused 100 heights above the checkpoint, and each built block kept its entries in memory. By calculation, 100 maximal
rounds of 16 MiB are 1.6 GB of units and 13 million entries of about 150 bytes, more than the heap of 3 GiB. Deciding now
pauses at 16 maximal rounds. Creation does not pause with it, because peers may need later units to decide the lowest height.
A single batch of late units is still bounded only by `gc_depth`; a lower bound would change the ordering rule.

## Not covered

- A snapshot larger than one reply (only `LargeSnapshotTest` has one), and retention with an archive directory.
