# Blocks that a snapshot skips

## Problem

Three of 80,000 seeds lost blocks. Faulty validators combined the honest shares into checkpoints that no honest validator had, and
served a later snapshot. Honest validators installed it and dropped their drafts and units. The receipts stayed valid, but nobody
could serve the entries.

The first fix installed a snapshot only when f + 1 peers claimed its height. That stalled seed 1,232: the only honest validator
ahead had removed the next block by retention, and no second peer could confirm its snapshot. So a stall of 10 s waived the rule,
and any adversary that can delay messages for 10 s could still cause the loss.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Keep the drafts after a snapshot, and repeat their shares | A checkpoint needs q shares, but only f + 1 honest validators are known to have built the block. The drafts would also have to survive a restart, after their units have left the DAG. |
| Give the share for a snapshot height only when the previous block is stored | It adds a one-way delay to 2% of the blocks and to their successors, which is the 99th percentile. The snapshot's own block stays unprotected. |
| The same with a lag of L heights | The last L blocks before each snapshot stay unprotected, unless the header certifies an older state, which changes the format. |
| Store skipped blocks under the hash chain, without a checkpoint | They could be read, but would give no receipt. |
| Remove the reason for the waiver | Chosen. |

## Decision

The stall came from retention, which removed a block that a quorum did not have. Retention now waits until q validators claim a
snapshot at or above the block. Then f + 1 honest validators can confirm a snapshot to any peer that needs one, and the waiver is gone.

The claim had a second gap: the certified height in a status is not durable. A validator could confirm a snapshot, lose power, and
then need the shares of the peer that had skipped. A status now also carries the newest durable snapshot height. The store already
syncs for each snapshot, so this adds no fsync and nothing to the path of a receipt. A fetched block was logged after its own
snapshot; it is now logged first, so that the claim covers it.

## Checks

| Change | Result |
|---|---|
| The waiver is restored | `SkippedBlockTest` violates `stored_before_skipped`: validator 1 passes height 100 while honest validators have stored height 1 |
| Retention ignores the quorum | `SkippedBlockTest` stalls, as seed 1,232 did |

The request for a snapshot after 10 s without the next block remains. It is needed when retention has removed the block at its
holders and the other peers have a gap there, and it skips nothing that f + 1 peers have not confirmed.
