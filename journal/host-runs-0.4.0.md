# Release 0.4.0 on 64 hosts

## Questions

One machine cannot answer these. Simulated floods of 64 validators exhaust the heap, and 64 real validators need about 100 cores at the standard load.

1. Do acknowledged parents keep T5's coordinated attacks under 2 s on links of 1 Gbit/s? If not, the fallback must be built.
2. Does credit hold T8, T11 and T12, without making T1, T3 or T5 worse than in 0.3.0?
3. Does forwarding hold T15, without slowing 220,000/s?
4. What do sealing and 64 inbox readers cost (T17)?

The smallest cluster for them has 64 four-core validators and 12 eight-core load hosts, or 18 for overload.

## Answers

1. **No.** Acknowledged parents turn a collapse into 8 s under a flood to three validators, but no T5 run meets 3 s, and mixed lies are much worse than in 0.3.0.
2. **Partly.** Overload no longer collapses, and its settled p99 is 2.1 to 3.0 s. Onsets and the cold start miss 3 s, and slow rounds cause refusals that 0.3.0 does not have.
3. **No.** T15 misses in all four runs. 220,000/s was not run.
4. **Little.** T17's lag and download ratio hold. Its p99 is about 5% and 12% above the unsealed seconds of other runs; there was no paired T1 run.

## Method

`atlantic` with 4 ms of jitter, default settings, 30 s of warm-up and 35 to 50 s of load, with a fault from second 10. Each row is one run. *Window* is the worst 10 s p99.
There were three clusters, A, B and C. **Compare rows only within one:** C had three or four hosts that were several times slower than the rest, and its fault-free p99 was 0.7 s against B's 0.45 s.
*No budget* is `e022a691` with [the link budget](link-budget.md) disabled, which is close to `57b22ef7`. *Nothing heavy* is that commit with every unit linkable at once.

|Cluster, build|Scenario, links|Window (ms)|Refused|Note|
|---|---|---|---|---|
|A, `5d2f49e1`|Flood to 22, 1 Gbit/s|Unfinished|193,054|One honest validator was already far behind, so this exceeds f faults|
||Flood to 3, 1 Gbit/s|11,119|75,309|3 rounds/s, from 15|
||Unattested flood, 1 Gbit/s|6,035|0||
||One variant per peer, 1 Gbit/s|8,775|21,002||
||Mixed lies, 1 Gbit/s|13,175|54,492|One honest validator lagged|
|B, `54ea7e79`|T8, 600,000/s offered|3,273|0.04% within the share|224,000/s final; generator lag up to 202 ms|
||21 frozen|1,745|0|Settled 865|
||22 frozen for 5 s|1,207 from 3 s after it|0||
||Mixed lies|3,951|16,349|3 to 8 rounds/s|
||T17|493|0|p99 474; inbox lag 564|
||T15, 300 Mbit/s|1,462|0|p99 1,288|
||T15 with 21 killed|7,891|848,060||
|B, 0.3.0|Mixed lies|1,800|0|10 to 13 rounds/s|
|B, first link budget|Mixed lies, 1 Gbit/s|8,639|189,021|36 unfinished after a drain of 15 s|
||Flood to 3, 1 Gbit/s|8,111|54,860|1,155 unfinished|
||Flood to 22, 1 Gbit/s|21,551|550,585||
||Unattested flood, 1 Gbit/s|10,079|163,692||
|C, `e022a691`|Mixed lies|24,063|557,694|5 rounds/s and a p99 of 2 s even before the fault|
|C, no budget|Mixed lies|16,719|112,731|2 to 3 rounds/s|
||21 frozen|4,651|163,466|2 to 3 rounds/s|
||T8, 600,000/s offered|3,771|0.9% within the share|188,000/s final; settled 2,107; generator lag up to 184 ms|
||Cold start|6,019 from the quorum|0||
||Power loss|3,789 from 5 s after the quorum|5||
||The validator of half the load dies|738|0||
||T17|835|0|p99 786; inbox lag 600; download ratio 1.09|
|C, nothing heavy|Mixed lies|2,661|0|6 to 10 rounds/s|
||Flood to 3, 1 Gbit/s|Unfinished|660,305|8,500/s final|
|C, `57b22ef7`|Flood to 3, 1 Gbit/s|8,055|158,168||
||T15, 300 Mbit/s|2,051|353,637|31,000/s final without a fault|
||T15 with 21 killed|13,575|847,632|10,000/s final|
|C, 0.3.0|Mixed lies|2,681|0|7 to 11 rounds/s|
||21 frozen|3,683|0|Settled 3,223|

No recorded orders conflicted. A time limit stopped up to seven hosts of a run before they had reported, and 26 reports of each T15 run on B were deleted by mistake.
The two runs that ended unfinished have violations of the kind "matches no receipt, or was not read": 137 for the flood to 22 on A, and 949 for nothing heavy. In the second, six of twelve
load shards had looked up no unreceipted entry. They probably took a stall of 3 s for the end of the order; in the first, the next run had also started. Neither cause was confirmed.

A later analysis of the second run's records found no sign of a wrong entry. Six shards had looked up all of their 20,036 unreceipted entries, and each matched a submission. The other six had read
nothing, and no gateway had more entries than submissions. The lookup polled all validators until the order stopped, holding no connection, so hosts could exit first. It now follows one validator
over an open stream, and the checker reports a lookup that ended early as a violation of its own.

## What the runs show

- **The common limit is a round with exactly q validators.** Each round then waits for the slowest host's fullest unit. Slow rounds make units larger, and larger units make rounds slower, so the
  cluster stays at 2 to 4 rounds a second with idle CPUs. At 2.3 rounds, 43 full units carry just the standard load, and no backlog drains. Release 0.3.0 also misses 3 s on C with 21 frozen.
- **Acknowledged parents put mixed lies into that state.** With nothing heavy, the same hosts match 0.3.0. By reading, the liars link heavy units, so that none of their own is linkable.
  That does not explain all of it: mixed lies gave 16.7 s, and 21 frozen validators 4.7 s.
- **Credit turns slow rounds into refusals.** With 21 frozen, 0.3.0 finalized 36,800/s and refused nothing, against 32,000/s and 163,466.
- **The simulator predicted none of this.** Its hosts are equally fast, and 64 flooded validators do not fit its heap.

Untried: slow honest hosts in the timed simulation, as the first step; larger unit limits for honest creators; a credit window that does not shrink while units are not full; and the fallback, in which rounds do not wait for payloads.

## Wrong guesses

- That honest units' wait for acknowledgements was the main cost. Under the flood to three, rounds waited 32 of 35 s for units to arrive, and none for acknowledgements.
- That runs could follow each other on one genesis. A late validator of one run then joined the next, which had to be discarded.

## M2 on one machine

`scenarios/one-machine/16-validators-40000.json` on 32 otherwise idle vCPUs, alternating, three runs each. A limit of 135 s ended two runs of 0.3.0 and one of `f20cbd57` before their summaries.

|Build|p50; p99 (ms)|Final per second|
|---|---|---|
|0.3.0|3,467; 38,495|19,122|
|`f20cbd57`|1,342; 27,215|12,658|
|`f20cbd57`|1,237; 4,787|17,428|

## Second series: questions

1. Which resource limits 400,000/s on four cores, and which code uses it? One machine has neither the cores nor the disks, and its profiles lack the hosts' network costs.
2. Do larger unit limits end the slow rounds with exactly q honest validators?
3. Does each repair of the data plane and of credit hold on hosts of uneven speed?

## Second series: results

Cluster D had several hosts that were two or three times slower than the median, and E had none. Each row is one run at the standard load unless stated.

|Cluster, build|Scenario|p99; window (ms)|Note|
|---|---|---|---|
|D, `fe6fc0bd`|No fault|681; 702|1.55 cores|
||400,000/s, units of 512 KiB|2,337; 2,435|202,000/s final, limited by credit|
|D, larger units|21 frozen, three runs|Unfinished|A host that could not carry the load was needed, and took over 25 s to catch up|
||The same, after replacing two hosts|1,671; 1,953|No refusal; 4 rounds/s|
|E, `55155c2b`|Mixed lies|5,359; 6,263|38,541 refused|
||400,000/s|8,287; 12,167|263,000/s final; generator lag 1.7 s|
|E, `8582b683`|No fault|399; 429|1.37 cores|
||21 frozen|911; 1,417|Settled 664|
||400,000/s|2,987; 3,261|329,000/s final|
||Flood to 22; unattested flood, 1 Gbit/s|Windows 9,863; 6,847|110,946; 48,542 refused|
|E, `f39f5e27` with a trace|Mixed lies|1,938; 2,435|105 refused|
||T15|2,165; 2,199|69,130 refused|
|E, like `cf3154b3`|Flood to 22; to 3; unattested, 1 Gbit/s|Unfinished; windows 8,383; 6,455|Its long read pause was reverted|
||21 frozen, 1 Gbit/s|770; 1,225|Settled 746|
|E, `2647a7c6`|400,000/s|3,175; 3,373|362,000/s final; 5 rounds/s|
||250,000/s, 21 down|2,841; 3,061|178,000/s final|
||T16|1,040; 1,341|25,000/s; two validators lagged|
||No fault, with a late reader|400; 460|1.31 cores; the reader had 215,000 entries/s|
|E, `eae69c72`, 8.5% of the gateways lost with a load host|Mixed lies, 1 Gbit/s|4,735; 5,259|Generator lag 342 ms|
||Flood to 22, 1 Gbit/s|5,207; 6,339||
||273,000/s|1,615; 1,818|1.96 cores; 434 refused|
||182,000/s, one validator down for 60 s|1,011; 1,220|No validator's report, so no rejoin time|
|E, 0.3.0, the same gateways|36,400/s|408; 454|1.35 cores|
||273,000/s|1,133; 1,278|1.86 cores; none refused|

**At 273,000/s this release is slower than 0.3.0,** and at the standard load it is no cheaper. The cause is not known; the larger unit limits are the first suspect.
At 400,000/s the hosts used 3.1 to 3.7 of 4 cores, of which the virtual network took about 1.3. Rounds fell to 5 a second, although T16 carried about as many bytes at 12.
The time limit ended all runs at 400,000/s on E before the validators had read their orders, so those were not compared. The last two collapsed runs on D and the unfinished flood on E have violations,
which were not all examined; the first ones are missing reports and lookups that the time limit ended.

## Third series: questions

1. Why is 273,000/s slower than in 0.3.0? Compare the default and the former unit limits with 0.3.0 on the same hosts, with profiles.
2. Does a unit limit that follows the creator's uplink repair T5 and T15? Do the changes to credit repair T8, T11 and T12?
3. What are the release's figures for each target, and does the history check pass with 21 mixed liars and then a power loss of all?

Each needs 64 hosts of four cores. `global` needs eight sites, and T7 needs 150 hosts.

## Third series: results

Cluster F had AMD hosts, two of them slow. G (`global`), H and I had Intel hosts, about ten of them slow. I kept the fastest 65 of 78 in a trial run, but validators 25 and 55 became slow later.
[Pipelined payloads](pipelined-payloads.md) and [the batch interval](batch-interval.md) have the runs that guided those changes. Each row is one run. *Orders* counts the honest validators' orders that were compared; time limits ended
the others' reads. No compared orders conflicted. The runs without all orders report missing validator reports; only the first violations of each were read.

|Cluster, build|Scenario|p99; window (ms)|Refused|Orders|Note|
|---|---|---|---|---|---|
|F, 0.3.0|300,000/s|2,285; 6,411|146,701|0|p50 819; 12.3 rounds/s; 2.13 cores; 312 bytes per instruction|
|F, `bffe4112`|300,000/s|4,751; 5,995|122,489|0|p50 1,371; 6.8 rounds/s; 2.34 cores; 340 bytes|
||The same, units of 192 KiB|4,331; 7,099|471,527|0|p50 1,341; 8.2 rounds/s; 282,000/s final|
|F, `fce5793e`|400,000/s|3,035; 3,225|2,348,217|0|304,000/s final|
|G, `4dd2e8b3`|No fault|1,508; 1,696|1,191|39|Pipelining began needlessly; repaired, but not rerun|
||21 killed|4,931; 6,299|7,258|38||
||Mixed lies, 1 Gbit/s|27,519; 30,687|747,525|6|Before both repairs for mixed lies|
|I, 0.3.0|No fault|514; 591|0|64|1.28 cores|
|I, `a7a45a69`|No fault|572; 616|0|63|1.32 cores|
||Mixed lies, then a power loss of all|26,943; 31,423|494,466|43|**The whole history check passed.** Up to 8.6 s per second before the power loss|
||21 frozen|1,964; 2,123|0|41|Reader lag 765 ms|
||Reconfiguration|688; 851|0|63||
||Mixed lies, 1 Gbit/s|7,487; 8,679|17,168|4||
||Flood to 22, 1 Gbit/s|18,703; 20,815|316,624|0|One honest validator was catching up at the onset; 13 unfinished after 15 s|
||Flood to 3, 1 Gbit/s|Unfinished|379,062|0|Likewise; 12,504 unfinished. Two rounds in 12 s **after** that validator had returned, which is unexplained|
||T15; with 21 killed|842; 910 and 3,655; 4,069|0|0; 6||
||21 killed, 1% loss|1,729; 1,886|0|0||
||22 frozen for 5 s|1,110; 1,267 from 3 s after it|0|2||
||Files of 1,000|919; 958|0|0||
||Cold start|8,303; 8,999 from the quorum|11,707|61||
||600,000/s offered|2,939; 3,031|None within the share|0|271,000/s final|
||400,000/s|3,131; 3,347|3,546,168|64|308,000/s final; 5.9 rounds/s; 2.25 cores; heap up to 2,052 MiB|
||Sealed|3,619; 6,039|16,676|43|Generator lag 4.7 s, of which at most 66 ms in the library; all inboxes complete|
|J (150 Intel hosts), `a7a45a69`|No fault|670; 690|0|0|1.65 cores|
||49 mixed liars|5,043; 6,167|27,454|0||

The tails of the three runs at 300,000/s come from stalls of the load generator's heap, so compare their medians; outside those stalls, p99 was about 1.6 s against 2.4 s.

1. **The unit limits do not explain the regression.** With small units the rounds were still a third slower. This release sends 9% more bytes per instruction, uses 10% more CPU time, and hashes each payload before
   a unit's admission. Hosts were at 3.2 to 3.4 of 4 cores, where that plausibly halves the round rate; no run isolates one cause.
2. **A unit cap was not the remedy; pipelining was, for T15.** T5 remains missed, and mixed lies remain three to four times slower than in 0.3.0. T8 is within 1% of its limit; the cold start and the power loss miss.
3. The table above.

**The network's roofline.** Plain TCP between all 65 hosts of I carried a median of about 330 MB/s per host on 2.6 cores, and 25 to 167 MB/s on the eight slowest. So 400,000/s, which is 137 MB/s, needs about 1.1 cores before
the validator's 2.5, and is near the limit of the slowest hosts.

**Wrong guess:** a short CPU benchmark does not find the slow hosts. Their speed changes within minutes, and shows as time spent creating and syncing units.
