# A budget for heavy units that a peer lacks

This continues [acknowledged parents](acknowledged-parents.md), and closes its "Open" paragraph.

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

[The protocol](../docs/protocol.md#acknowledged-parents) has the rules. A heavy unit that a responsive peer has not acknowledged is linked within a budget of
150 ms of the load, at least 512 KiB, and beyond it only if a quorum needs it. A needed unit with a recent precedent does not wait for its own acknowledgements.
Acknowledgements carry a heavy unit's size, so that it is requested once. A unit with many envelopes and an unknown gateway is heavy everywhere.

## Results

`nauset-lab simulate --profile atlantic --payload-bytes 300 --seconds 10 --fault-at-seconds 3`, p99 in ms, without CPU costs. Seven validators have 20 Mbit/s, 500/s and
three seeds; 22 have 100 Mbit/s, 2,000/s and one. "To k" is `WITHHOLD,SILENT_RELAY --shares-recipients --recipient-count k`, and "unlimited" is `--unlimited-liar-links`.
A star marks unfinished instructions. The two middle columns have a budget of 250 ms and 1 MiB, and an earlier rule for needed units.

|Scenario|Before (seed 1)|Budget alone|And single copies|Final|
|---|---|---|---|---|
|7, `FLOOD_INSTRUCTIONS` to 4|23,838*|2,160 to 2,975|1,014 to 1,231|@7to4|
|To 4, unlimited|Not run|2,512 to 2,715|1,009 to 1,101|@7to4U|
|To 3, unlimited|9,969*|2,654 to 3,117|1,750 to 2,320|@7to3U|
|7, `FLOOD_FULL_UNITS` to 4, unlimited|Not run|4,321 to 6,156|1,702 to 1,789|@7Fto4U|
|To 3, unlimited|Not run|5,414 to 6,029|3,622 to 4,130|@7Fto3U|
|22, `FLOOD_FULL_UNITS` to 8|2,390; 6,418 at an earlier commit|1,885|1,298|@22to8|
|To 8, unlimited|Not run|1,431|1,017|@22to8U|
|The same, one validator with 40% more of the load|Not run|3,280|3,463|@22to8Ubusy|

Only the last column has forwarding. A full unit of seven validators has 1.5 MB, which takes 600 ms on such a link, so no rule that ever links one can do much better there.

The second problem, with 22 validators, the unit limits of 64, 360 Mbit/s, 3,000/s of 1,600 bytes from 3,000 Zipf gateways in batches of 2 ms, and the best-connected seven faulty.
One seed, p99 and ms per block:

|Scenario|Before|After|
|---|---|---|
|Seven crashed|969; 138|740; 107|
|Full units to 2|1,005; 149|1,043; 119|
|Full units to 8|1,226; 129, with 15 MB/s sent|1,149; 166, with 8 MB/s sent|

@hosts

**Acknowledgements** take 10 bytes in place of 19, and small units get none, because they are heavy nowhere.

## Rejected without building

|Option|Reason|
|---|---|
|Throttle the acknowledgement, not the link|When a quorum needs a busy honest creator, rounds would wait for its throttle. Avoiding that needs the creator to know every peer's allowance|
|Peers report the creators that they lack|f liars can report a busy honest creator in the same way, so the report adds a message and no knowledge|
|A fixed rate per creator|One full unit per 2 s is too much for 20 Mbit/s, and too little for a needed creator|
|A budget that grows and shrinks with the checkpoints' delay|Not needed: a charge that lasts until the checkpoint already slows the flood when checkpoints are slow|
|Fetch in the background before linking|The copy blocks the same connection for as long|
|Extend a request's timeout while bytes arrive|A liar could prolong any request with other bytes. The (f + 1)-th largest acknowledged size cannot be raised by liars|

## Wrong guesses and failures

- The first rule for needed units waited 40 ms plus a time per byte. Well-connected liars and the holders then formed every quorum before the others' units arrived, and
  the whole flood passed: 3,241 ms and unfinished instructions, against 1,097 without any budget. Over twice the budget, a round now waits 300 ms for creators that it expects.
- The timed run gave each validator its load in batches. With 64 validators most units were then empty, the median was 0, and all others were heavy: 5 rounds per second
  under mixed lies, against 12 with single arrivals, and 17 if no unit is heavy. `--zipf-gateways` now draws each arrival.
- The flood scenarios of `scenarios/one-machine/m4-*` gave 2,953 to 3,203 ms on three cores, and 4,691 ms beside other work. Buffers and priorities were suspected. But the p99 was
  4.8 s before the fault began, and the run without a fault had 2,015 ms: fourteen cold JVMs share those cores. With 60 s of warm-up the worst window was 1,895 ms, and the honest
  members' p99 at most 958 ms. The rest is the failover of the liars' own gateways, which the simulator does not have.

## Limits

- Liars that supply checkpoint shares keep the charges short. The flood then passes at up to twice the budget per certification, and a validator whose link is narrower than that lags.
- Liars that link withheld heavy units are not linkable themselves, so rounds run at the pace of the slowest honest validator, as with f crashes. Release 0.3.0 used their units.
- A liar can earn a precedent, and then have a unit linked that only few hold, if honest units are 40 ms late. It is then suspected.

## Deleting relays and pacing rules

Without relays, 22 validators with `WITHHOLD,SILENT_RELAY` at 10,000/s of 700 bytes, p50 / p99 in ms, one seed:

|Recipients|`atlantic`: with; without|`global`: with; without|
|---|---|---|
|3, changing|324 / 732; 757 / 1,005|775 / 1,819; 1,902 / 2,494|
|The same 8|311 / 386; 346 / 441|646 / 840; 687 / 868|

Relays halve the median, so they stay for units that are not heavy.

@pacing
