# Forwarding under faults

This continues [forwarding](forwarding.md), and is cause 2 of [where the time goes](where-the-time-goes.md).

## Problem

Under lies on 1 Gbit/s, up to 30 of 43 honest validators reported a scarce uplink while they used a quarter of it. They reduced their credit, and forwarded to liars.
Forwarding timed out 1,181 times a second, and 21,000 envelopes a second were requeued. Without forwarding, the prototype of separate payloads went from 5.4 to 4.0 s.
A flood of forwarded envelopes also took f of f + 1 shares of the proxies from a busy member.

| Cause | Change |
|---|---|
| The current estimate decided. Every delay at a sender or recipient lowers it, and none raises it | The highest estimate of 60 to 120 s decides: the **capacity**. A backlog of 2 s resets it |
| With f liars, the lower quantile of the reports was the slowest honest recipient | The median limits that quantile, and two thirds of the peers must measure a delay |
| A timeout requeued its whole list, and all earlier own units | The queue splits lists, and each run returns by itself |
| What no proxy took went into the own unit, and lengthened the queue in front of all batches and votes | Own units get at most 80% of the uplink. The rest stays in the queue, where credit sees it |
| A peer was a proxy if its units were current | Its payloads must become final too. Proxies that have delivered are preferred |
| A proxy served every sender equally | Only peers that broadcast more than the mean, and only within their allowances |

Staged payloads needed two more changes. A timeout begins when the own list of the same round returns, however long that was staged. Forwarding continues in rounds that take no list.

## When is an uplink full?

| Rule | 1 Gbit/s under lies | One member at 40%, 300 Mbit/s | Verdict |
|---|---|---|---|
| Release 0.4.0: half of the current estimate, for at most 60 ms per unit | 4 to 13 MB/s forwarded; 23 to 42 hosts limited by `uplink` | p99 842 ms; 4.1 s with 21 killed (earlier hosts) | Replaced. It still divides a list once the uplink is full |
| Two thirds of the peers report a queue that does not drain | **Nothing forwarded,** and no host limited | Hardly anything forwarded. p99 2,900 ms and 2,900/s refused; **13.9 s** and 481,000 refused with 21 killed | Failed. Commit `d1ac007c` |
| The load exceeds 70% of the capacity, or one list takes over 120 ms | Mixed lies: 1 to 6 MB/s forwarded, with 0.03 timeouts a second; up to 14 hosts limited | 5 to 7 MB/s forwarded. p99 1,300 ms at best; **7.0 s** and 1,800 refused with 21 killed | Kept |
| The time until a payload is confirmed | Not built | | With exactly q voters it measures the slowest host, and it does not exist while payloads are not staged |

Each cell is one run on 64 hosts, and the builds differ in much else. Both new runs on 300 Mbit/s staged their payloads throughout, the second because of a demand without any liar.

The second rule failed because **the load is a closed loop.** A burst of 200 to 520 KB held a link for 0.6 to 0.9 s, rounds slowed, and credit fell until the mean load was
half of the link. No queue lasted. The simulator's load ignored credit, and showed none of this. The peak estimates of those runs were 35 to 41 MB/s on links of 37.5, and 105 to 135 on links of 125.

After the third run, the limit on credit was changed to follow the capacity too. That has not run on hosts when this is written.

## Simulated

`nauset-lab simulate --profile atlantic --validators 31 --payload-bytes 300 --rate 6000 --best-connected`, seed 1, without CPU costs. Each cell is one run: the p99 in ms, and the forwarding timeouts.
*Busy* adds `--busy-percent 35 --link-bytes-per-second 7800000`, with faults from 6 s of 13. *Zipf* adds `--zipf-gateways 9000 --link-bytes-per-second 12000000`, with faults from 5 s of 10;
its busiest validator needs about 70% of its link. *Before* already splits lists.

| Case | Before, version 4 | After, version 4 | After, staged |
|---|---|---|---|
| Busy, no fault | 748; 239 | 579; 0 | 730; 0 |
| Busy, 10 killed | 728; 87 | 721; 45 | 1,126; 68 |
| Busy, 10 censors | **15,794**; 888 | 1,172; 123 | 1,416; 194 |
| Busy, 10 abuse forwarding | **19,808**; 1,155 | 1,360; 50 | **3,352**; 86 |
| Zipf, 10 killed | 841; 0 | 745; 0 | 885; 4 |
| Zipf, 10 abuse forwarding, pauses of 100 ms | 3,467; 362 | 883; 8 | 1,277; 11 |

With the production client (`--gateways 300`), the first three rows had 564, 971 and 1,622 ms. Staged, they had 990, 1,518 and 2,744 ms, the last with 1,921 timeouts.

What single changes gained:

| Change | Case | Without | With |
|---|---|---|---|
| Allowances only for busy peers | 13 validators, staged, Zipf, 4 abuse forwarding | 2,156 ms; 4.0 MB of the flood included | 1,299 ms; none |
| A peer stays busy for 3 s | `forwardedFloodDelaysNoBusyMember` | Over 3,035 ms | 1,992 ms |
| The limit of own units also binds envelopes that no proxy may take | Busy, version 4, the sixth second | 3,571 ms | 2,387 ms |
| A doubled timeout while a proxy still delivers | The same, with the previous change | 2,387 ms; 589 timeouts | 1,158 ms; 230 |
| Ranks of proxies | The same, with both | 1,260 ms; 292 | 1,158 ms; 230 |

The first row's runs also differ in the fix for [small payloads](bugs/small-payloads-inherit-staging-delay.md), and in forwarding without a list.

## Wrong guesses and failures

- **That a full uplink always has a queue.** See above.
- **That the size of a list bounds the own unit.** Envelopes whose second attempt had failed used the room that was meant for proxies. In version 4, false timeouts then fed themselves: 8.6 s without any fault.
- **That checking allowances stops a flood.** Slow rounds slowed the flood until it kept to them.
- A sender's own payloads pause while they await confirmations. Without a hold time it lost all allowances each time.
- The first split of lists forgot a pipelined list at an epoch's end. Forwarding without a list [outlived its epoch](bugs/envelopes-forwarded-after-the-epoch.md). Random seeds found both.
- Dropping the 60 ms per unit for staged payloads changed no result, because 1.5 times the mean load is more.
- **Other constants do not help staged payloads on a narrow link.** With 13 validators, 4 killed, the production client and links of 1.9 MB/s, two seeds each:

| Constants | Not staged: p99 (ms) | Staged |
|---|---|---|
| Kept: a sender keeps 1.5 times the mean, and a proxy fills 70% | 1,167; 837 | 1,897; 1,678 |
| 1.25 times the mean | 964; 1,048 | 3,620; 3,371 |
| 1.8 times | 935; 1,064 | 6,574; 2,201 |
| A proxy fills 60% | 939; 1,115 | 6,983; 4,542 |
| The own part of a list takes at most 120 ms of the uplink | 1,167; 837 | 1,892; 1,674 |
| That, and 1.8 times the mean | 935; 1,067 | 2,428; 2,092 |
| At most 80 ms | 1,120; 1,387 | 2,750; 2,205 |

The limit of 120 ms ended the one slow run that it was tried on, and changed nothing otherwise. It is one `Math.min` in `UplinkBudget.refillOwnBytes`. It was left out because it also limits
throughput in slow rounds, which no host run had measured.

## Open

- **With exactly q validators on a narrow link, staged payloads have a slow stable state.** Headers and votes wait behind each payload, and a slower round makes the next payload larger. On hosts,
  rounds took 326 ms with the uplinks 42% busy. Untried on hosts: the limit of 120 ms above, or a lane of their own for votes and headers.
- A stall of about a second makes lists large on 1 Gbit/s too, so validators above 1.5 times the mean then forward for 4 to 8 s.
- A liar that broadcasts heavily and keeps to its allowances is a busy member, and gets that share.
- The capacity was up to 1.6 times too high in the simulator, with 13 validators and pipelined payloads.
- A censor is noticed only when the own payload is final. Looking for a batch in its proxy's payloads would save about three rounds, but not against a liar that sends those only to the sender.
