# Review of acknowledged parents (model-labelled)

A model that wrote none of the code compared [the protocol's argument](../docs/protocol.md#acknowledged-parents) with `consensus.acknowledgement`, the parent selection and the envelope checks.

**Verdict.** The argument that rounds continue holds. It did not cover whether a busy honest creator's units are ordered, and liars could prevent or delay that in three ways.
All came from the [link budget](link-budget.md), whose removal replaces the repairs and the budget's limit below; see the last section.

## The steps

| Step | What the code must do | Finding |
|---|---|---|
| 1 | A full window reopens | `SenderWindows` admits a unit 2 s after its last charge, and a refusal does not restart that time. The fetcher's retries were not read |
| 2 | Every check ends in an acknowledgement | Each end of a heavy pass calls the listener, also for a unit that is attested, ordered or below the floor. The timeout for unknown gateways is per creator, and serves the oldest unit first |
| 2 | Losses are repeated | Items repeat until the unit is certified or below the floor, so one that was dropped as too early, or displaced by a fork variant, arrives later. A replayed unit is acknowledged again |
| 3 | A unit that is heavy anywhere is acknowledged everywhere | Only small units get no acknowledgement, and smallness is a function of the unit and the parameters |
| 4 | A needed release happens | The search takes the lowest round that can be completed. Its wait is bounded, and restarts only when the linkable quorum round rises |
| 5 | A linkable quorum is signed on | The parent selector's wait for trusted creators is bounded |

The text first described linking without the budget: q acknowledgements were neither sufficient nor necessary in the code. It now has the three ways of release.

**Clocks.** `ordering`, `ledger` and the block builder read no clock and import nothing from `acknowledgement`. Timers influence which parents an own unit links, and any quorum is safe.
The ledger's deadlines use the block time, which is computed from ordered units alone.

## Faults

`LinkBudgetFairnessTest` has seven validators. A liar sends statuses, acknowledges nothing, and links no unit of the busy validator. Each figure is from one deterministic run, without forwarding.

1. **Needed units used up the budget.** A liar made its 144 KB unit the cheapest needed one in every round, and its charges left no room for the busy creator's 175 KB.
   None of that creator's units was ordered in 73 heights. Needed units now have no share in that budget, and the creator got 32,738 of the 56,000 instructions that it was offered in 16 s.
2. **A creator of small heavy units lagged behind a flooder.** It had 30 KB per round, and the liar 480 KB.

| Rule | The creator's worst lag in rounds |
|---|---|
| A turn is one unit | 87 |
| A turn lasts for 0.9 full units | 55 |
| A creator with an uncertified heavy unit releases nothing by budget | 87 |
| Both, chosen | 7 |

The first guess was the turn alone. But the creator's own units cost it no budget, so it linked the flood faster than its peers released it, and its later units waited behind those ancestors.

A first reproduction, in which the liar ran an honest core and only lost its acknowledgements, showed no starvation of the victim: that liar stopped once peers linked units that it could not link.

## Limits that remain

- The budget is fixed. While a responsive peer withholds acknowledgements, all heavy creators that no quorum needs share about 512 KiB per four or five rounds. With f flooders, a busy honest creator
  gets about 1 / (f + 1) of that (calculated), and depends on forwarding and on its gateways' failover. This was not run with 64 validators.
- An acknowledgement names 64 bits of a digest. A creator that finds two variants with equal bits gets one's acknowledgements for both. That costs peers a fetch, and affects no decision.

## The second repair was wrong

With 16 validators, five liars with empty units and six creators of heavy units formed every quorum. None of them released by budget under the new rule, so a busier seventh creator had no unit ordered in 76 heights.
Without that rule its worst lag was 16 rounds. Restricting the rule to creators whose own heavy units are overdue gave 16 there, and 10 against the flooder. It was not adopted, because runs on hosts
rejected the budget as a whole. The faulty rule was part of those runs, and made each busy validator wait for needed units; its share in their result was not measured.
Two earlier loads showed no starvation, because the victim's units were too small or were not heavy in every round.

The removal was read too. A unit is now released where its quorum of acknowledgements is counted, so step 3 needs no timer and no search, and needed units only become linkable sooner.
The argument holds, and an honest creator's heavy unit depends on no other creator's turn. It promises no speed: liars that link unacknowledged units make their own units unlinkable, and so act as f crashes.
`BusyCreatorTest` replaces `LinkBudgetFairnessTest`, with all three scenarios.

## A second review, with the pacer

Another model that wrote none of the code read the argument against `consensus.acknowledgement`, `UnitAdmission`, `UnitFetcher`, `FetchServer`, `StatusExchange`,
`EnvelopeVerification`, `UnitCreator` and `PassLifetime`, after [ordinary units](ordinary-units.md). It ran no test.

**Verdict.** It found no schedule in which q connected honest validators stop for good. The text had four gaps, which are corrected.

| The text | The code |
|---|---|
| "No step needs a bound on delays" | False. After 2 s without signing, a validator needs replies from q - 1 peers, and `PassLifetime` honors them for at most 60 s. With longer round trips it never signs. This is the price of detecting a second instance |
| Any q honest validators | A recovering one signs only above its fence, and so needs a quorum without itself. One with a full disk admits nothing. Both are now excluded |
| A linkable quorum is signed on | `canCreateUnit` also pauses for signature checks, unexecuted batches and missing checkpoints. Each pause ends, which is now a step |
| Ancestors are served | A muted creator's ancestor also needs a quota or a certificate, so step 1 depends on the argument for alerts |

The first review had not read the fetcher's retries. A peer with either window full gets no request, but both reopen 2 s after their last admission. A reply's oldest unit has no
missing parent, so it is admitted even if the requesting unit has expired. The status then no longer reports that unit, and its creator repeats it with the parent list.

**Not proved.** A busy honest creator's heavy units share the pacer's 6 MB/s with up to f flooders, and each waits for its predecessor. With 21 flooders, a unit of 512 KiB
takes up to 1.9 s (calculated), so a chain of three can exceed 100 rounds of 50 ms and fall below the floor. Only the credit for confirmed units, forwarding and the gateways' failover prevent that.
