# Instruction expiry

## Problem

A cancellation races its instruction. In a prototype run with a 30 s loss of the quorum, 1,050 of 4,180 cancelled payments became
final. A bank needs a limit that holds while the cluster is down.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What does an overdue instruction become? | Nothing, which leaves a gap and no proof; a new entry kind, which released readers reject; a cancellation | A cancellation with the payload `expired`. A signed cancellation must be empty, so no gateway can imitate it |
| Where is the deadline? | Once per envelope; or in each chain link | In each link, for 8 bytes per instruction. With one per envelope, validators could merge only envelopes with equal deadlines |
| Which domain tag? | The old one; or a new one | A new one. Under the old tag, a validator could move the deadline into the payload and keep the signature valid. `EnvelopeChainTest` tries that |
| How is the block stored? | The first design stored a block with an expired entry whole, because the log copies each entry from its envelope | The ledger and the log both call `Entry.create` with the block's timestamp. Stored whole, one gateway with a wrong clock would have made every validator write all payloads twice |
| What does a gateway do before version 2 is active? | Fail the instruction; or wait | It waits, and reports the refusal. One validator's refusal proves nothing, and a new cluster activates the version within its first seconds |

## What a deadline does not cover

In one run, a cluster of four lost its quorum for 8 s, and `nauset submit` sent two lines with deadlines of 4 s, 1 s and 2 s into the
outage. We expected both to expire. The second did. The first became final after the outage, in a block dated 0.4 s after its beginning,
so before the deadline in block time. A rule in wall time would not be deterministic.
