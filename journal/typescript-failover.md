# Failover of the TypeScript gateway at a fault's onset

[docs/flow-control.md](../docs/flow-control.md) has the resulting rules, which come from the Java client.

## Problem and method

With f validators faulty, the honest latency rises to about 1.4 s. The promise of 3 s then leaves room for one timeout, but every third link may lead to a censor, and at first a censor and a slower validator look the same.

`npm run measure-onset` runs the production gateway against 64 fake validators in virtual time: 45 independent gateways, each with 4 instructions a second, round trips of 2 to 142 ms, and blocks of 100 ms. At the onset every third
validator fails, and the latency rises from 0.6 to 1.4 s, give or take 20% per copy. Of that, 60% follows the block's timestamp, as on hosts. *Copies* are those that honest validators get besides the first, per instruction.
**The model has no feedback:** resends do not slow its validators, and credit is never short. One unlucky gateway is 2% of a window, so a p99 can jump.

## Results

Each cell has the p99 in seconds of the first three 10 s windows, and then their copies in percent.

| Case | Release 0.4.0 | Timeouts per link | **Hedging, and verdicts by timestamp** |
|---|---|---|---|
| No fault | 0.75; 0 | 0.75; 0 | 0.75; 0 |
| Slower, no fault | 1.8, 2.5, 2.4; 88, 76, 79 | 1.7, 1.7, 1.7; 31, 0, 0 | 1.7, 1.7, 1.7; 25, 0, 0 |
| Slower to 2.5 s, no fault | 3.1, 3.9, 3.9; 165, 139, 144 | 3.1, 3.1, 3.0; 156, 1, 0 | 3.1, 3.0, 3.0; 202, 29, 7 |
| Censors, not slower | 1.7, 1.6, 0.8; 0, 0, 0 | 1.7, 1.6, 0.8; 3, 1, 0 | 1.6, 1.4, 0.8; 3, 0, 0 |
| **Censors** | 11.1, 21.4, 10.9; 48, 36, 48 | 2.5, 2.5, 1.7; 24, 0, 0 | 2.5, 2.1, 2.2; 22, 0, 2 |
| They also withhold receipts | 10.6, 12.6, 9.4; 49, 40, 50 | 2.9, 1.7, 1.7; 26, 0, 0 | 2.5, 2.0, 1.7; 20, 0, 1 |
| Frozen | 3.0, 2.3, 2.4; 58, 78, 76 | 2.3, 1.7, 1.7; 25, 0, 0 | 2.2, 1.7, 1.7; 29, 0, 0 |
| Censors; 80% of the latency precedes the timestamp | 11.1, 13.9, 8.1; 48, 39, 44 | 2.5, 2.5, 1.7; 24, 0, 0 | 2.6, 2.0, 1.7; 45, 1, 0 |
| Censors; from 1.5 to 1.8 s | 10.0, 9.1, 9.4; 64, 59, 69 | 5.1, 5.3, 2.6; 83, 18, 2 | 3.0, 2.5, 2.2; 50, 30, 28 |
| Censors; 135 gateways with 0.5/s | 6.8, 5.9, 5.9; 31, 34, 41 | 2.7, 2.7, 2.6; 79, 10, 4 | 2.7, 2.2, 2.4; 61, 6, 1 |
| Censors; 15 gateways with 50/s | 8.1, 6.9, 13.9; 59, 57, 58 | 2.5, 1.7, 1.7; 12, 0, 0 | 2.4, 1.7, 2.3; 12, 0, 0 |

Release 0.4.0 also refused up to 29 instructions in a window with censors. Its cap of 12 block intervals lay below the honest latency, so every link was always late.

**Timeouts per link** ([patch](typescript-failover/per-link-timeouts.patch), against the commit "Reconnect a TypeScript client within a second after an outage") reads no timestamp. A link has 1 s until it has delivered,
a resend goes to three links, and a receipt within 1.9 s of the first copy clears that link. It equals hedging in most cases, and resends less in a very slow cluster. But it has a cliff where the honest latency nears 1.9 s, and it failed
the test of an overload with censors. Hedging was chosen for those reasons, and because both clients then have one rule.

**Cost.** In the first 2 s of a slowdown, honest validators get 114% further copies, against 100% before; at 2.5 s it is 342% against 201%.

## What each change gained

The p99 of the first window, unless stated.

| Change to the first port | Case | Before | After |
|---|---|---|---|
| The clock offset follows only first copies, and never jumps; the nearer copy is the likelier | Censors; from 1.5 to 1.8 s | 21.4 s | 7.9 s |
| Only a first copy proves a link; a narrow verdict only avoids it, and it still takes hedges | 80% precedes the timestamp | 6.3 s | 2.6 s |
| No verdict before an only copy has given the clock offset | Censors; from 1.5 to 1.8 s | 6.2 s | 3.0 s |
| The cap follows the lowest latency of three validators | Slower to 2.5 s; copies in the third window | 228% | 7% |
| The first samples weigh more than an eighth | 0.5/s | 3.0 s | 2.7 s |

## Wrong guesses

- **A verdict on a later copy is a proof.** When the delay before the timestamp rises by more than the reordering, an honest first copy looks dropped, and a censor's hedge included. That censor became the proven primary, and
  got no hedges. Soon every honest link was faulty, and single envelopes took 10 s.
- **The offset should jump with the latency.** One wrong verdict then shifted all later ones by seconds.
- **No hedge until the offset is known.** A cold gateway then gave three censors a timeout each. Now only one envelope at a time waits.
- **A timely receipt clears the first link.** In the other design, a censor in a fast cluster looked like an honest validator in a slower one, and the first seconds' p99 was 4.9 s.
- **Replacing the oldest link in a stall is harmless.** It closed the only link that had an open request or a copy in flight.

## Activity reports

The tables above predate the validators' [activity reports](hedged-failover.md), which the client then adopted in two steps. Hedges now also use only standing credit, and end when the age plus L exceeds 3.6 s. The cells are as above.

| Case | Final rules |
|---|---|
| Slower, no fault | 1.7, 1.7, 1.7; 24, 0, 0 |
| Slower to 2.5 s, no fault | 3.1, 3.0, 3.0; 151, 8, 6 |
| Censors, not slower | 1.6, 1.4, 0.8; 3, 0, 0 |
| Censors | 2.5, 2.1, 1.7; 22, 0, 0 |
| They also withhold receipts | 2.5, 2.4, 1.7; 20, 1, 1 |
| They report a false quorum that includes them | 2.5, 2.4, 2.7; 34, 3, 7 |
| Validators send no reports, so an envelope gets two copies | 2.5, 2.1, 1.7; 12, 0, 0. The first 2 s have a p99 of 4.8 s |
| Silent censors | 2.3, 1.7, 1.7; 1, 0, 0 |
| They report each other as active | 2.4, 1.7, 1.7; 0, 0, 0 |
| Frozen | 2.3, 1.7, 1.7; 0, 0, 0 |
| Killed; slower to 2.2 s | 2.7, 2.7, 2.7; 1, 0, 0 |
| Censors; 80% precedes the timestamp | 2.6, 1.8, 1.7; 37, 3, 0 |
| Censors; 0.5/s | 2.7, 2.3, 2.7; 59, 6, 2 |
| Censors; 50/s | 2.3, 1.7, 1.7; 12, 0, 0 |
| **Censors; from 1.5 to 1.8 s** | **3.1,** 2.4, 2.6; 39, 22, 20 |

The reports remove the copies for frozen validators: 29% before, and 0.1% after.

**Open.** Where the latency is already 1.5 s, a proven primary that begins to censor costs a timeout of 2 s and one latency. Avoiding that would need a second copy of every envelope without any fault.

## On real validators

Seven validators and six gateway processes shared two cores of a busy machine, with rounds of 120 ms and 3 instructions a second per gateway. Validators 0 and 1 began to lie, and each was the home of one gateway of each client.
The cells have those two gateways' slowest instruction, in seconds. Every instruction was final, and the order had as many.

| Lies | New client | Median before the onset | New client | Release 0.4.0 |
|---|---|---|---|---|
| Censor, silent | Without reports | 0.45 | 1.6, 1.5 | 1.3, 2.2 |
| Censor, withhold receipts | Without reports | 0.43 | 1.7, 1.7 | 2.7, 2.4 |
| Censor, silent | Reports, without dissenters | 0.54 | 1.9, 2.4 | 1.7, 1.6 |
| The same | The same | 0.44 | 1.7, 2.0 | 1.9, 1.4 |
| The same | Final | 1.1, on busier cores | 2.7, **4.0** | 2.7, 3.7 |

These runs show that failover and the reports work against the real API. **They show no gain,** because this cluster did not become slower at the onset, which is where release 0.4.0 fails. No TypeScript gateway ran against 64 hosts.

In four alternating runs of 60,000 instructions, a gateway used 77 to 103 µs of CPU time for each, against 78 to 111 µs in release 0.4.0.
