# Acknowledged parents

**Problem.** In release 0.3.0, one honest link to a liar's full unit made every validator fetch it, and perhaps check it, before rounds continued.
Seven real validators with 20 Mbit/s, 500 instructions/s, default unit limits and two liars that share their recipients, one run each:

|Scenario|p50 / p99 (ms)|
|---|---|
|No fault|324 / 457|
|Withholding|312 / 413|
|A flood|26,783 / 37,535; 258 refused|
|Both|28,911 / not reached; 2,675 refused, 496 unfinished|

With unit limits scaled to the link, the p99 was 2,757 ms for the flood and 3,371 ms for both.

**Decision.** A validator links an unusually large unit only after q validators have acknowledged it; [the protocol](../docs/protocol.md#acknowledged-parents)
has the rules. That changes no block or stored format, and stays live under unbounded delay. The directory `acknowledged-parents/` holds the model, its results,
the check of two rejected rules and the prototype. All are model-written.

## Results

`nauset-lab simulate --profile atlantic --payload-bytes 300 --seconds 10 --fault-at-seconds 3`, seed 1, p99 in ms, without CPU costs. A star marks a run with
instructions that were unfinished 20 s after the load. "To k" is `WITHHOLD,SILENT_RELAY --shares-recipients --recipient-count k`. The liars link anything, check
nothing before they acknowledge, and have no window for their own units. In the right column, a flood's first unit holds only its enrolment.

|Scenario|Unchanged core|Acknowledged parents|
|---|---|---|
|7 validators, 20 Mbit/s, 500/s: no fault|326|327|
|`FLOOD_INSTRUCTIONS` to two changing recipients|26,476*|547|
|To 1; 2; 3|28,459*; 26,132*; 23,101*|544; 564; 536|
|To 4 of 5|14,000*|**23,855***|
|To 2; 3, with `--unlimited-liar-links`, 8 s|Not run|591; **9,994***|
|22 validators, 100 Mbit/s, 2,000/s: no fault|330|323|
|60% of the load at one validator|370|427|
|`FLOOD_FULL_UNITS` to all, over the liars' own saturated links|546|612|
|To 1; 3|28,344*; 27,377*|619; 646|
|To 8, which is f + 1|8,495*|**6,418**|
|One full variant per peer|6,619|621|
|64 validators, 1 Gbit/s: to 1|26,656*|Not run|

The other floods of 64 validators exhausted heaps of 10 to 26 GB, because simulated disks are in memory. They need hosts.

**Open: the bold figures** ([a link budget](link-budget.md) was since built and removed; that entry also changes the cost below). A unit that f + 1 honest validators hold gets its quorum from the liars, and the holders must relay it to the rest. To the others it looks
like an honest creator's unit that liars do not acknowledge, so a higher threshold would starve busy honest creators. Not built: one budget, shared by all creators, for the bytes
that are linkable and uncertified although an active validator has not acknowledged them, which shrinks when their certification is slow. By calculation, no fixed
size suits both 20 Mbit/s and a busy member beside 21 flooders.

**Cost.** An acknowledgement has 19 bytes per unit and peer. With 22 validators at 2,000/s, each sent 1,337 kB/s in place of 1,160.

### Each change by itself

|Change|Without it|With it|
|---|---|---|
|A small unit is never heavy and causes no suspicion. 64 validators, empty units to 1: p50 / p99|637 / 780, and 140 ms per block; crashed validators were suspected|438 / 772 and 80 ms, measured on the unchanged core, which treats such units alike|
|Waiting for a quorum, when a creator's uplink sends 15 copies in turn within 150 ms: relayed and fetched copies of 40 units|336|0|
|Windows: of 30 full units that reach one validator, how many enter its log|All, by construction|Nine, and one more per 2 s|

The second row made a separate fetch delay per creator unnecessary, which liars could have used to slow every round. A unit that is not heavy still relies on
[the queueing delay](slow-links.md). Relays and the push after a fork now skip units that wait for acknowledgements; their latency gain was not measured.

### Wrong guesses and failures

- A window that counts a creator's unlinkable units bounds nothing: colluders relay them, or send rounds just above the floor. So the charge goes to the sender, and outlasts the floor.
- A unit beyond a window cannot stay pending. It would count as held, so nobody would request it from the honest validator that links it.
- The first build did not retry waiting units when the floor advanced. Four of 1,000 seeds lost progress; in the two examined, a unit waited below the floor.
- The lab's flood began with its gateway's enrolment inside a full unit. The rule on unknown gateways postponed that unit for 2 s, which hid the onset.
- With capped links the flooders mostly defeat themselves, as the row "to all" shows. Hence `--unlimited-liar-links`.

## Comparison

Modelled p99 in ms, by `DataPlaneModel.java`: medians of three seeds, over the 10 s after the onset. The default is 64 validators, 40,000/s and 1 Gbit/s.
The model understates onsets, and omits relays, catch-up and needless fetches. *Today* is release 0.3.0, and includes forwarding. *Small* is checkpoint shares that wait for units, fork variants in one request and forwarding, with an idealized
limit on liars' payloads. *Small + F* does not use that limit. *F* is acknowledged parents, and *A* is the fallback below.

|Scenario|Today|Small|Small + F|A|
|---|---|---|---|---|
|No fault|406|410|409|461|
|21 crashed|712|759|754|895|
|Signature flood, no liar attests|2,502|607|885|845|
|The same, 0.7 cores for checks, 10,000/s|6,251|669|854|1,466|
|The same at 40,000/s|>20,000|7,193|1,772 (a)|5,231|
|Flood sent to three honest validators|5,101|7,975|930|965|
|The same, 300 Mbit/s, a member at 40%|>20,000|>20,000|**8,509**|1,954|
|Flood sent to 22 honest validators|1,667|949|1,867|1,013|
|The same, 300 Mbit/s, a member at 40%|Not run|Not run|**>20,000**|1,811|
|One full fork variant per peer|2,858|1,172|1,267|928|
|Withheld shares; one one-core validator|2,456|1,530|1,555|1,291|
|150 validators: flood sent to three|>20,000|>20,000|1,336 (b)|1,190|
|150 validators: one variant per peer|13,737|2,558|1,889 (b)|1,797|
|No fault, 300 Mbit/s, a member at 40%|564|567|568|473|
|220,000/s, 10 Gbit/s|1,271 (c)|1,271|1,264|1,463|
|400,000/s, 10 Gbit/s, fast disks|Not run|2,908|**5,748** (d)|7,842|

(a) One seed exceeded 20,000; not traced. (b) One seed. (c) Without forwarding. (d) From 2,708 to 16,268, with 3.6 of four cores busy.

The causes of the bold figures are not traced. On 300 Mbit/s, 21 crashes alone give 2,088 without F, and 2,101 with it.
Those rows use units of 64 KiB; the default limit raises 8,509 to 19,389. F does not help when liars send to exactly f + 1 honest validators.

### What each part of F gains

|Variant|Scenario|Modelled p99, variant / F|
|---|---|---|
|Every unit is heavy|No fault; 21 crashed|713 / 409; 1,136 / 754|
|Light up to a fifth of the unit limits|No fault|454 / 409|
|Light up to twice the (f + 1)-th largest unit|No fault|504 / 409|
|Fetch after f + 1 acknowledgements|Flood sent to one|18,915 / 873|
|No suspicion|Withheld units of twice the mean size|5,500 / 1,066|
|No check before acknowledging|Signature flood, 0.7 cores, 10,000/s|6,533 / 854|
|No fair queue|The same|931 / 854|
|A fair queue alone|The same|6,671 / 854|

### The prototype

`prototype.patch`, for `d6b489f`, has no window for relayed units and no upgrade. Simulated p99 in ms, as ranges over seeds:

|Scenario|0.3.0|Prototype|
|---|---|---|
|No fault; 22 validators, 2,000/s, 100 Mbit/s; three seeds|326 to 340|319 to 348|
|The same; seven liars flood, withhold to three and relay nothing|9,699 to 11,157|647 to 685|
|`SkewedLoadTest`, three seeds|714 to 885; p50 about 580|799; p50 749|
|`FinalityLatencyTest`'s unattested flood, five seeds|3,515 to 7,315|276 to 291|
|The same, from its onset|3,417 to 7,851|875 to 876|
|Its floods of empty instructions; of enrolments; one seed|1,107; 1,121|1,105; 1,234|

All 300 random-fault seeds passed the safety and progress invariants. The simulated liars run the same core, so they also obey the rules on linking and windows; only the model's liars do not.
The prototype's simulator charges no check for an unknown gateway. The unit tests were not run.

## Attacks and limits

|Case|Result|
|---|---|
|Liars acknowledge selectively|A linked heavy unit still has f + 1 honest holders; 1,712 ms, modelled|
|Liars' light units link heavy ones|They are not linkable. Missing parents are requested only from the sender|
|Requiring f + 1 attestations|Rejected. A forged unit that one honest validator links as light would block its peers for ever. Selective attesters could also reduce the test to one honest check|
|Bitmaps|Rejected: a forker's variants would share their acknowledgements|
|The split score as suspicion|Rejected: a heavy honest creator supports its own late units, which raises that score|
|Heavy honest creators|They are ordered as weak parents and are rarely heads. Every validator checks their signatures|
|Exactly q honest validators|A heavy unit waits for the slowest. Liars and one needless fetch can make an honest creator suspected; "every unit is heavy" above is the extreme|
|Liars stay light|A signature flood of twice the mean gives 4,733 ms with 0.7 cores for checks, modelled. Provision for three times the honest checks|
|Unlinked units|Without windows, they add up to 69 MB/s to the log, and liars can acknowledge 344 MB at once (both calculated)|

## Other options

Modelled, each alone, against 322 / 407 and 2.1 cores on 1 Gbit/s. The B rows use 300 Mbit/s and a member at 40%, where today's design, with simplified gateways, gives 12,418.
Days are estimated developer-days. Bold options were recommended before acknowledged parents were modelled.

|Option|Result|Cost and risk|Days|
|---|---|---|---|
|**A. Acknowledged payloads**|381 / 454; faults below|Checks 66% of signatures, not 36%|6|
|A, without the extra round|348 / 825|A second vote, which liars can split|11|
|**B. Forward envelopes**|564; with A 473, or 971 if f proxies drop them|Excludes ordered envelopes|1.5|
|B. Whole batches through proxies|1,705|Needs A; moves the bottleneck|1.5|
|B. Stripes|546|Needs A; one lying relay blocks a payload|2|
|B. Reed-Solomon|572, or 602 if f relays drop shards|Needs A; 0.6 more cores, before decoding|4|
|**C. Shares with units**|330 / 410; saves 0.4 cores, or 0.7 at 150|An existing setting|0.1|
|C. Checkpoint every fourth block|410 / 563; the same saving|New receipt format|3|
|C. Three collectors|334 / 439; the same saving|A fallback timeout|2|
|C. Threshold 33|308 / 416; 434 beside a one-core validator|See below|2|
|D. Early beacon, speculative shares|287 / 394; 332 with 1 ms fsync and no pauses|A second vote; ledger rollback|6|
|D. Four heads|325 / 442|Waits for the slowest|1|
|**E. Variants in one request**|Forks at 150: from 1,907 to 782|Quotas and alerts stay|0.5|

**The fallback,** option A, orders units without payloads, and includes a payload after q acknowledgements in the DAG. It changes storage, snapshots and catch-up, and loses
liveness under unbounded delay. `check_rules.py` found no violation of its bitmaps in 1,000 random DAGs with forks. It included 535 forged payloads if a bit may name a unit that
is no ancestor, and 2,731 if a forked slot stays open.

### Rejected variants

- **A without the extra round** needs a vote on the head's payloads, because an accepted unit may have only one, lying, supporter. One late payload splits that vote, and signature checks arrive too late for it.
- **f + 1 stored copies** are safe, but one honest validator may then serve everyone: over 20 s, modelled.
- **A lower checkpoint threshold** is safe with f liars. But 33 stolen shares, or 22, would forge receipts under a key that never changes. With 22, a determinism bug alone could certify two chains. Alerts use that key too.
- **An early beacon alone is unsafe.** The first creator forks into U and V. One validator sees q supporters of U and decides. Others also accept V, which has one supporter and the lower digest, and elect it.
  `check_rules.py` reproduces this with `model/ordering.py`. A repair signs a share only after a durable own unit whose q parents support U, and lets a second vote prefer such a variant.
  q shares then put one such unit among every later voter's parents.
- **Reed-Solomon** is the next step if a heavy member needs ordered gateways. Apache Ozone's `hdds-erasurecode` is maintained, but depends on Hadoop.
- **Explicit parent digests** cost about 8 MB/s at 150 validators (calculated).

### The model against measurements

|Today's design|Modelled|Measured|
|---|---|---|
|`atlantic`|311 / 399; 2.1 cores|321 / 416; 2.0 cores|
|`global`|907|844 to 954|
|150 validators|764|547 to 640|
|220,000/s|1,271|1,100|
|Flood|1,072|1,274 settled; 1,725 at onset|
|Fork|705|700 settled; 2,557 at onset|
