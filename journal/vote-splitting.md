# Vote splitting and withholding

f colluders cannot change the order, but they can delay it: by keeping the vote on a head candidate open until the coin
ends it, or by sending their units to few peers, so that everyone else must fetch them. The promise is a p99 of 1.5 s on
`atlantic` and 3 s on `global`.

**Decision.** The first tier is on, with f + 1 members. The fetcher requests several rounds at once, and withheld units
without delay. The parent policy `avoids_late_parents` was off, and [relays](unit-relays.md) have replaced it.

Figures are p50 / p99 in ms from `./nauset-lab simulate --profile ... --processing-ms 6`, over 5 to 25 simulated seconds
and one seed unless stated. They exclude the client's hop and CPU contention. Windows this short overstate one-time events:
a single stall sets the p99. Variants were explored at 22 validators, which simulate 15 times faster than 64.

## The attack

`SplitVotesLie` describes the votes by distance. The undefended system has a tier size of n.

| Version | `atlantic`, 22 | `global`, 22 | `global`, 64 |
|---|---|---|---|
| No attack | 301 / 453 | 559 / 768 | 693 / 887 |
| Every colluder's unit is one round late, no roles | 412 / 932 | 754 / 1,820 | |
| Roles; late units released with the colluder's next unit | 339 / 447 | 650 / 1,004 | |
| Released when 35% of the honest validators have moved on | 513 / 1,001 | 730 / 974 | |
| Released at 60%; one supporter and one dissenter (kept) | 579 / 985 | 1,506 / 2,811 | 1,855 / 2,918 |
| The same, with three supporters and three dissenters | | | 1,612 / 2,494 |

The first version with roles was weaker than no roles. Colluders see one another's late units, so they reached each quorum
first, ran ahead and released the units in time for honest support. They now wait for a quorum of timely units. Sending early
to push out distant honest candidates was not built; the first tier holds no distant creator while f + 1 near ones are timely.

Against the tier, colluders repeat the ranking from the certified blocks. With the best-connected 7 of 22 lying, p99 by
strategy (25 s on `atlantic`, 60 s on `global`):

| Strategy | `atlantic` | `global` |
|---|---|---|
| Those in the tier are late in turns, one round each | 389 | 837 |
| The same, while those outside it are always late | 497 | 955 |
| Those in the tier are late for one round, the others for six | 472 | 939 |
| Always late | 500 | 1,406 |
| All are late for 5 of 30 rounds while any is in the tier (kept) | 686 | 1,524 |

## Defence 1: a first tier from ordered data

The first draft had one score with a long memory, which counted a missing unit like a split one. After a rolling restart,
colluders that stayed up could have afforded one attack per round that an honest member had missed. Only a unit with 1 to f
supporters can stay open, so now only that is remembered for long, and the score is capped. Absence and slowness decay within
a few hundred rounds. `CreatorRankingTest` covers the restart and the death of the tier; `docs/protocol.md` has the rule.

| Tier size, of 22 | No fault, `atlantic` | No fault, `global` | Splitting, `global`, 90 s, p99 of two seeds |
|---|---|---|---|
| 8 (f + 1) | 265 / 349 | 527 / 641 | 1,410; 869 |
| 11 | 264 / 345 | 532 / 687 | 928; 885 |
| 15 | 266 / 355 | 538 / 716 | |
| 22 | 301 / 453 | 559 / 768 | |

With f crashed the size has no effect. Weighting permanent slowness as 1 split instead of 4 changed no result.

## Defence 2: parent choice

A creator is a suspect if its direct deliveries have a gap or have stopped. No other validator can cause that, unlike "poorly
supported", which also describes every distant member and reinforces itself. Suspects become parents only after a wait of 200 ms.
The policy cannot see vote splitting, whose units arrive late but without gaps.

p99 of three seeds at 22 validators:

| Fault | Profile | Neither | Parent choice | Tier | Both |
|---|---|---|---|---|---|
| Splitting | `atlantic` | 940-1,329 | 1,165-1,245 | **466-714** | 575-906 |
| | `global` | 2,316-2,607 | 2,316-2,607 | **879-1,207** | 931-1,894 |
| Withholding | `atlantic` | 895-1,023 | 1,175-1,236 | **562-1,034** | 793-1,158 |
| | `global` | 1,434-2,026 | 1,601-1,944 | **1,262-1,352** | 1,273-1,509 |
| 1% loss | `atlantic` | 526-608 | 516-649 | **398-414** | 404-422 |
| | `global` | 1,003-1,164 | 1,003-1,164 | **847-876** | 847-876 |

Withholding at 64 validators, with the tier:

| Recipients change | Parent choice | `atlantic` | `global` |
|---|---|---|---|
| Every round | Off | 457 / 564 | 944 / 1,231 (before the last two fetch changes) |
| | On | 442 / 485, half the fetch requests | 943 / 1,036 |
| Every 64 rounds (kept in `WithholdLie`) | Off | 458 / 792 | 967 / 1,494 |
| | On | 726 / 907 | 1,177 / 1,651 |

The policy wins against one attack and loses against the other: steady recipients see no gap and link the units, so everyone
waits for all honest units and fetches as well. The attacker chooses, so the policy is off. Failed versions: clearing a suspect
after 4 units, and counting fetch replies as deliveries (p99 738 to 852 against about 500); not counting silence, which left
creators unsuspected until their first delivery (1,743 / 2,379 at 64 validators on `atlantic`).

The wait does apply to proven forgers. At 22 validators it raises p99 under `forge` from 349 to 408 ms on `atlantic` and from 644
to 904 ms on `global`, but their units are no longer ordered: on `atlantic`, `verified_percent` falls from 462 to 34.

## The fetcher

Most of the cost of withholding was here. Each row has the parent policy off, or evaded by steady recipients.

| Change | Case | Before | After |
|---|---|---|---|
| No delay for a suspect's unit | `atlantic`, 22 | 530 / 629 | 428 / 515 |
| Also request the parents of a peer's newest unit | `global`, 22 | 1,904 / 3,256 | 937 / 1,158 |
| A request to a suspect claims no slots | `atlantic`, 64 | 658 / 1,103 | 457 / 564 |
| Claimed slots count as pending, so two peers do not send one payload | `atlantic`, 64 | 409 / 516 | 457 / 564 |
| Ask the peer with the fastest replies first (dropped) | `global`, 22 | 937 / 1,158 | 921 / 1,190 |
| Do not penalize a reply that another overtook (dropped) | `atlantic`, 64 | 435 / 552 | 457 / 564 |

The first change alone made one `global` seed much worse: rounds became faster than a distant validator's round trip, and it
fetched one round per round trip. The fourth costs latency here, where payloads are empty; it is kept to save bandwidth, which
was not measured.

**Forks.** A claim on a slot also made the variants of a forked unit arrive one per round trip, although each holder has a
different one. On 64 hosts a single forker stopped receipts for about 2 s. A forker's slot is no longer claimed: with 13 of 40
validators forking, the simulated p99 of one seed fell from 2,904 to 809 ms (three more seeds: 809 to 1,137 ms).

## Result at 64 validators

| Fault | `atlantic` | Worst member | `global` | Worst member |
|---|---|---|---|---|
| Splitting by the best-connected, undefended | 746 / 1,124 | 1,209 | 1,795 / 2,916 | 3,069 |
| The same, with the tier and parent choice | 349 / 777 | 859 | 748 / 1,036 | 1,144 |
| Withholding | 458 / 792 | 875 | 967 / 1,494 | 1,705 |
| All nine actions, from 3 s after they begin | 492 / 1,159 | 1,215 | 1,158 / 1,896 | 1,931 |
| The same, from 9 s | | | 966 / 1,444 | 1,581 |
| From 3 s, with parent choice and no wait for forgers | 461 / 942 | 958 | 1,446 / 2,867 | 3,162 |

At 22 validators, `fork`, `fork_bomb` and `flood` each cost about as much as f crashes (p99 at most 477 and 1,032 ms), and `censor`,
`bad_shares` and `false_response` at most 363 and 779 ms.

Colluders that have behaved still get one burst, in which the vote can reach the coin: the longest latency seen was 2.4 s on `global`.
