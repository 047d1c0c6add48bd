# What ends each wait in `epoch` and `resharing`

An accepted change stopped a connected quorum in three ways, each a wait that nothing ended. This is the review of all of them. H is an
epoch's last height.

| Wait | What ends it | What f validators can do |
|---|---|---|
| Approvals, for a unit | Every validator that holds q includes the record, again every 3 s | Nothing: `approve` needs f + 1 takers |
| A recipient, for a dealing | It repeats its request, at most 4 s apart, until the state no longer needs that dealing. An acknowledged one is on its disk | Withhold their own; q honest dealers suffice |
| A dealer, for every acknowledgement | Recipients repeat them. **Unbounded** if a recipient is silent: ordering continues, the status names it, members cancel | Block the change, never the order |
| A complete record, for a block | Own units every 3 s; after 4 s also every peer's | Nothing |
| `ready`, for the signing record | q recovery replies, which a voting quorum gives to voting, observing and muted members. **Unbounded** for a joining validator without a record, which the status names | Withhold their replies; the recovering validator is one of the f, so q others remain |
| `ready`, for 24 blocks of lag and q' - 1 connections | Catch-up and redialing; checked every 100 ms | The lag uses the (f + 1)-th claim |
| A collector, for every `ready` signature | Repeated at most 4 s apart. Unbounded like the acknowledgements | Block the change, or choose when it ends |
| A job, for the driver's one task | First in, first out, with one slot per sender and kind | One task per slot and 300 ms |
| A write to the key directory | Repeated: in an attempt at most 4 s apart, at a boundary every second, an erasure every 30 s | |
| The next epoch's proof | Any frame of a later epoch, and statuses are sent twice a second. Claimants are asked in turn, one per 100 ms | Delay it by 100 ms each |
| Block H | The own DAG; the proof's checkpoint; any holder in the own committee; after 3 s, any new member, a further one per 600 ms of silence | Delay it by 600 ms each |
| A snapshot, if blocks are pruned | f + 1 claims of the own committee, or after 3 s f' + 1 of the newest. Retention waits for a quorum of both once the change is preparing | Nothing, once the honest claims arrive |
| A downloaded snapshot, for its epochs' proofs | As for the next proof; the core keeps running | |
| The log's sync, before the entered epoch | The store, once the disk has space | |
| Frames of the next epoch | The boundary. Frames beyond the limit are dropped, and the status exchange repeats what is needed | Fill only their own shares |
| The first unit of an epoch | q' - 1 replies, or none if the previous epoch had them. Every `ready` signer has a confirmed record | |
| Erasure of old shares | A checkpoint above H, or the retirement | |
| Retirement | Block H; or f' + 1 claims above H and 20 s without a block. If a further change has disconnected the validator, its proofs, which only `epochs.json` can supply | |
| A retired validator's 200 | f' + 1 claims above H, and f' + 1 holders of each block. **Unbounded** if peers keep less history; the answer names the heights | Claim falsely, which f' + 1 outweighs |

## Why no seed had found the stops

The fault budget counted a member with a lost signing record in every proposal, so members never approved such a change. Retired validators
ran for ever, and key directories never filled. `BoundaryFaults` and `ChangeSchedule` now do all three.

| Planted bug | Seeds from 1 on |
|---|---|
| `no-key-directory-retry` | 3 of 430 fail |
| `ready-while-unconfirmed` | 3 of 621 fail. None of over 3,500 did until absent members were wiped on purpose, and the next proposal named others absent more often |
| `retire-before-ordering` | None of 3,000 fails. Every remaining old member must be down at the boundary or stop for good after it, so it names a scripted test |

## A raised `max_unit_bytes`

A reviewer (a model) suspected that a validator which missed such a change drops its links on the first large unit. On real processes, one with a limit of
70,000 bytes returned to a cluster whose units averaged 830 kB. It entered the new epoch 8 s after its start, and logged no oversized frame. A link skips
such frames once one frame has shown the peer's later epoch. By reading, a large unit that precedes the first status closes that one connection, which is
dialed again.
