# A budget for heavy units that a peer lacks

[Ordinary units](ordinary-units.md) replaces the rules that remained. This continues [acknowledged parents](acknowledged-parents.md). The budget was built, failed on hosts, and was removed; `e022a691` has its last version.

## Problems

1. Liars send full units to f + 1 or more honest validators, and complete the quorum of acknowledgements themselves. The rest must fetch each unit before
   they continue, in every round. A trace of seven simulated validators on 20 Mbit/s showed two causes. Each unit arrived four times, because a transfer of 630 ms outlasts
   the 200 ms after which two more peers are asked, and two relays forward it too. And even single copies would have made each round take 630 ms.
2. With exactly q honest validators, every round needs the unit of each busy one, and waited a second message delay for its acknowledgements.
   On 64 hosts with 1 Gbit/s, rounds fell from 15 to 3 per second under three different lies and stayed there; the worst windows were 6 to 13 s.
   Without a cap, mixed lies gave 3.95 s, against 1.8 s for release 0.3.0 on the same hosts.
3. A unit with an unknown gateway is acknowledged after 2 s where it is heavy. Where it is light, it is linked at once, and then blocks the linker's units everywhere else.
   This was found by reading, while looking for the cause of a 6 s stall on hosts. That run had only 42 current honest validators, which explains the stall too.

## Decision

[The protocol](../docs/protocol.md#acknowledged-parents) has the rules that remain:

- A needed unit with a recent precedent does not wait for its own acknowledgements.
- A heavy unit above 512 KiB is not relayed, and acknowledgements carry its size, so that it is requested once.
- A unit with many envelopes and an unknown gateway is heavy everywhere.
- A unit above half the limit and twice the median is heavy. By calculation, slow rounds made honest units so large that a flood was light.
- Urgent acknowledgements wait 40 ms in place of 20, and heavy checks use two tasks in place of four. Both were meant to save CPU time; neither was measured by itself.

The removed budget let a validator link 512 KiB per certification of heavy units that a responsive peer had not acknowledged, by turns among creators. Beyond that it
linked them only if a quorum needed them, after 40 or 300 ms. The first problem therefore stays open, except for the duplicates.

## Results

`nauset-lab simulate --profile atlantic --payload-bytes 300 --seconds 10 --fault-at-seconds 3`, p99 in ms, without CPU costs. Seven validators have 20 Mbit/s, 500/s and
three seeds; 22 have 100 Mbit/s, 2,000/s and one. "To k" is `WITHHOLD,SILENT_RELAY --shares-recipients --recipient-count k`, and "unlimited" is `--unlimited-liar-links`.
A star marks unfinished instructions. The second and third columns have a budget of 250 ms and 1 MiB, and an earlier rule for needed units.

|Scenario|Before (seed 1)|Budget alone|And single copies|Last budget|No budget, single copies|
|---|---|---|---|---|---|
|7, `FLOOD_INSTRUCTIONS` to 4|23,838*|2,160 to 2,975|1,014 to 1,231|1,126 to 1,282|1,078 to 1,337|
|To 4, unlimited|Not run|2,512 to 2,715|1,009 to 1,101|Not run|Not run|
|To 3, unlimited|9,969*|2,654 to 3,117|1,750 to 2,320|1,811 to 2,129|**9,789 to 16,728***|
|7, `FLOOD_FULL_UNITS` to 4, unlimited|Not run|4,321 to 6,156|1,702 to 1,789|Not run|Not run|
|To 3, unlimited|Not run|5,414 to 6,029|3,622 to 4,130|3,737 to 4,620|Not run|
|22, `FLOOD_FULL_UNITS` to 8|2,390; 6,418 at an earlier commit|1,885|1,298|1,309|**5,582**|
|To 8, unlimited|Not run|1,431|1,017|Not run|Not run|
|The same, one validator with 40% more of the load|Not run|3,280|3,463|Not run|Not run|

Only the last two columns have forwarding. The last is today's code; its rows of seven were measured with single copies from 256 KiB, which their units exceed either way.
With that lower threshold, 22 validators had 1,228 in place of 5,582, because their full unit has 476 KB. But one of five seeds of `BacklogFetchTest` then fetched 17.2 MB
against its limit of 17 MB, 7 MB of it duplicates. Removing those duplicates would permit the lower threshold. With units of 160 KB on 360 Mbit/s, relays beat single copies: 1,525 against 2,113.

The second problem, with 22 validators, the unit limits of 64, 360 Mbit/s, 3,000/s of 1,600 bytes from 3,000 Zipf gateways in batches of 2 ms, and the best-connected seven faulty.
One seed, p99 and ms per block:

|Scenario|Before|With an early budget and the rule for needed units|
|---|---|---|
|Seven crashed|969; 138|740; 107|
|Full units to 2|1,005; 149|1,043; 119|
|Full units to 8|1,226; 129, with 15 MB/s sent|1,149; 166, with 8 MB/s sent|

### On 64 hosts

One run each at the standard load, with 21 faulty. The worst window is in seconds. Rows of one group share their hosts.

|Hosts|Code|Scenario|Window|Rounds per second|
|---|---|---|---|---|
|1 Gbit/s|No budget, no needed units|Mixed; flood to 3; unattested flood|13.2; 11.1; 6.0|2 to 5|
|1 Gbit/s, a later cluster and credit|First budget (`a0b7780f`)|The same; flood to 22|8.6; 8.1; 10.1; 21.5|0.3 to 5|
|No cap, three or four very slow|Last budget (`e022a691`)|Mixed|24.1|0.3 to 2; **5 before the fault**|
||The same without the budget|Mixed|16.7|2 to 3; 15 before the fault|
||No unit is heavy|Mixed|2.7|6 to 10|
||Release 0.3.0|Mixed|2.7|7 to 11|
||Without the budget|21 frozen|4.7|2 to 3|

So acknowledged parents make mixed lies much worse than in release 0.3.0. The probable cause, by reading: the lab's liars link every heavy unit at once, such as a suspected withholder's.
Their own units are then not linkable, and every round needs the slowest honest host, whereas release 0.3.0 completes its quorums with the liars' units. Frozen validators force the same
rounds. At two or three rounds per second, 43 full units carry just the load, so the onset's backlog never drains. That does not explain why mixed lies take 16.7 s and frozen validators 4.7 s.

### What to try next

1. Stop suspecting creators of units near the median, and measure mixed lies on slow hosts. Suspicion gained only in the model, and makes a withholder's ordinary units block every linker.
2. Let a unit grow when rounds are slow, so that exactly q validators can drain a backlog.
3. Give the timed simulation a few slow honest validators before trying any further rule. It had none, and so missed the budget's failure.
4. If the budget returns, charge a unit only after a peer has reported fetching that creator's units and a round has really stalled. A missing acknowledgement is too common.
5. The fallback design, which orders units without payloads, avoids this class: no payload blocks a round.

**Acknowledgements** take 10 bytes in place of 19, and small units get none, because they are heavy nowhere.

## Rejected without building the budget this way

|Option|Reason|
|---|---|
|Throttle the acknowledgement, not the link|When a quorum needs a busy honest creator, rounds would wait for its throttle. Avoiding that needs the creator to know every peer's allowance|
|Peers report the creators that they lack|f liars can report a busy honest creator in the same way, so the report adds a message and no knowledge|
|A fixed rate per creator|One full unit per 2 s is too much for 20 Mbit/s, and too little for a needed creator|
|A budget that grows and shrinks with the checkpoints' delay|Not needed: a charge that lasts until the checkpoint already slows the flood when checkpoints are slow|
|Fetch in the background before linking|The copy blocks the same connection for as long|
|Extend a request's timeout while bytes arrive|A liar could prolong any request with other bytes. The (f + 1)-th largest acknowledged size cannot be raised by liars|

## Wrong guesses and failures

- A missing acknowledgement was taken for a sign of lies. Slow honest hosts acknowledge 20 to 30 rounds late, so every busy honest unit went through the budget without any fault.
- The first version waited up to 2 s for an overdue checkpoint before it linked more. But a decision can rest on units that peers get only as parents of later ones, so that wait ran out.
- A review found three ways to starve a busy honest creator: liars' needed units used up the budget; a turn was one unit of any size; and creators that released nothing while
  their own unit was heavy could form a closed quorum. `BusyCreatorTest` keeps those scenarios.
- The first rule for needed units waited 40 ms plus a time per byte. Well-connected liars and the holders then formed every quorum before the others' units arrived, and
  the whole flood passed: 3,241 ms and unfinished instructions, against 1,097 without any budget. Later versions waited 300 ms for expected creators when over the budget.
- The timed run gave each validator its load in batches. With 64 validators most units were then empty, the median was 0, and all others were heavy: 5 rounds per second
  under mixed lies, against 12 with single arrivals, and 17 if no unit is heavy. `--zipf-gateways` now draws each arrival.
- The flood scenarios of `scenarios/one-machine/m4-*` gave 2,953 to 3,203 ms on three cores, and 4,691 ms beside other work. Buffers and priorities were suspected. But the p99 was
  4.8 s before the fault began, and the run without a fault had 2,015 ms: fourteen cold JVMs share those cores. With 60 s of warm-up the worst window was 1,895 ms, and the honest
  members' p99 at most 958 ms. The rest is the failover of the liars' own gateways, which the simulator does not have.

## Limits

- Liars that link withheld heavy units are not linkable themselves, so rounds run at the pace of the slowest honest validator, as with f crashes. Release 0.3.0 used their units.
- A liar can earn a precedent, and then have a unit linked that only few hold, if honest units are 40 ms late. It is then suspected.

## Deleting relays and pacing rules

Without relays, 22 validators with `WITHHOLD,SILENT_RELAY` at 10,000/s of 700 bytes, p50 / p99 in ms, one seed:

|Recipients|`atlantic`: with; without|`global`: with; without|
|---|---|---|
|3, changing|324 / 732; 757 / 1,005|775 / 1,819; 1,902 / 2,494|
|The same 8|311 / 386; 346 / 441|646 / 840; 687 / 868|

Relays halve the median, so they stay.

The pacing rules were not tried: the runs did not finish.
