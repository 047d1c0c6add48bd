# K11: after more than f restored backups, a validator can serve two chains

**Found by** a tester (a model) of restores; see [conflicting chains](../conflicting-chains.md). It needs more than f faults.

**Cause.** Restored validators forget what they have signed, and certify another chain. An intact validator installs their snapshot. Only the block after its own
last one can show the conflict, and they may have removed it.

**What was done.** The ordinary way to get there is closed. A data directory that is restored without its mark is now [recognized](unmarked-rollback-fork.md),
so more than f of them stop the cluster and certify nothing. A second chain now needs more than f machines that are rolled back with their key directories, all unmarked.

A snapshot also holds each creator's highest ordered timestamp, which never decreases within an epoch. The restored validators have not seen the intact one's later
units, so their snapshot has an older timestamp for it, and it now stops before installing that snapshot. This needs no block and no new format.

An epoch's proof has the last header of the epoch before. The validator stops if that header does not follow its own last one, by height, position or, where they are adjacent, digest.

**What stays open.** These checks pass if the other chain has ended the epoch further on than the own chain reaches, or if for every creator it has a unit as new as the own chain's. The intact validator
then had none ordered since the backups, or a copy of it has signed the other chain. In that case the validator still serves both chains until the linking block arrives, and for ever if no peer has it. With today's format it cannot
know: a snapshot commits to no earlier header, so the same bytes are valid in a run in which the peers' chain continues its own. It must install them there, or it could
never rejoin after retention.

| Not built | Reason |
|---|---|
| An accumulator of all headers in each snapshot | The proof for an old height needs hashes that a peer must keep for every block, for ever, also those that it has skipped |
| Some earlier header digests in each snapshot | One must lie between the first conflict and the own last block, which may be one height of any age. It would also need a new protocol version |
| Stop serving the old blocks until they are linked | Every validator that rejoins after retention would withhold confirmed history, perhaps its last copy |

**Tests.** `ConflictingChainTest.stopsBeforeInstallingASnapshotThatLacksItsUnits` failed without the check of timestamps, and
`stopsBeforeEnteringAnEpochThatStartsBelowItsOwnHeightOrPosition` without that of the proof.
`stopsAtASnapshotOfAnotherChainWhoseBlocksNoPeerRetains` is an expected failure.
