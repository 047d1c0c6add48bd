# Review of the limits and open bugs of release 0.5.0 (model-written)

**Problem.** A bug may become a documented limit only with a showing that no fix is possible, and every open bug needs a test that is expected to fail. A model that wrote none of the code compared
`docs/guarantees.md` and `README.md` with release 0.4.0 (`970ee89`), and read the argument for each added limit.

## Promises and limits

The fault model and the eleven promises are unchanged. The README's figures are new measurements.

| Added limit | Argument | Verdict |
|---|---|---|
| [A standby's unannounced address](bugs/k35-promotion-without-address.md) | A client that reaches n - f - 1 validators cannot tell them from f liars and some that lag | **Returned to the known issues.** That holds only for today's calls. The cluster still orders, so a claim could be ordered and certified like an entry, and validators could relay the standby's answer or address |
| [Disclosures of entries with a shared key block](bugs/disclosure-opens-other-payments.md) | Their ciphertexts are final | **Returned.** The entry itself names a fix, a zero-knowledge proof of the opening, and rejects it for its cost |
| [A majority's clock step](bugs/k60-majority-clock-step.md) | A start with clocks a year ahead equals a start after a year, and a wrong step equals a correction | A limit. The 60 s are a choice, but every rule errs in one of two equal runs |
| [Another stream's cursor](bugs/reader-cursor-ahead.md) | A request with only a number equals a valid one | A limit. Requiring `stream` would stop every consumer of release 0.4.0 |
| [An unnoticed loss of an object](bugs/damaged-object-claimed-after-restart.md) | Until it is listed or read, the inputs are those without the loss | A limit |
| [A store's long outage](bugs/long-store-outage-stops-signing.md) | With finite volumes, either ordering or the history must yield | A limit. The fault model has always had full disks |
| 32 connections per key | [Any bound is reached by enough instances](bugs/removed-inbox-ends-with-503.md) | A quota that release 0.4.0 documented too, with an explicit refusal. The bug, idle streams that used it up, is fixed |
| An instruction that is staged or deferred | [As one in a unit](review-checkers-0.5.0.md#or-deferred-for-one) | A limit |

Two earlier limits were also judged. [Gaps of revoked gateways](bugs/k30-revoked-gaps.md) are unchanged. [A fourth alert](bugs/k21-fourth-alert.md) stays a limit: peers cannot tell a validator that is
restored again and again from a lying sender, so bounded memory needs some count, and a restored validator already counts among the f.

## New expected failures

All use simulated time. Each has a passing case without its trigger, or compares the two in one run.

| Bug | Test | Result | Limit | Without the trigger |
|---|---|---|---|---|
| Two reported withholders gather 480 KB each at one validator | `GatheredUnitsTest` | A pause of 3,400 ms, and no demand | 1,000 ms | 150 ms |
| A proven forger gathers eight such units | The same | 13,025 ms; [since fixed](bugs/proven-liar-gathered-units.md) | 1,000 ms | |
| One liar demands staging | `StagingCostTest` | 499 ms | One round more | 359 ms |
| A busy validator is falsely reported | The same | 1,589 of 4,200 instructions | 2,800 | 3,864 |
| Three liars broadcast and forward heavily | `ForwardingTest` | 1,236 of 3,600 within 3 s | All | All within 800 ms |
| A withheld flood begins, on 0.2 cores | `TargetLatencyTest` | A p99 of 8,945 ms | 3,000 ms | 800 ms with crashes |
| The same, on links of 20 Mbit/s | The same | 6,909 ms. Over 6 s, 13,705 ms against 531 ms in protocol version 4 | 3,000 ms | |
| A flood of enrolments, on 0.12 cores | The same | 9,625 ms | 3,000 ms | Passes with crashes |
| A needed validator has 0.05 cores | The same | 11,255 ms | 3,000 ms | Passes with 0.1 cores |
| Two of seven freeze on `global`, with 0.1 cores and 3% loss | The same | 3,774 ms, so four seeds must pass | 3,000 ms | |
| The first f sources stall a snapshot | `ByzantineSourceTest` | Not installed after 1,000 ms | 500 ms | |

**Rows that were wrong or overstated.**

- **A proven forker cannot gather units.** Once it is muted, its units need a quota, and the longest pause was 51 ms. The row had the wrong kind of proven liar: a *forger* is not muted, and counted towards no demand either.
- **"A few full units each"** was not tried. By reading, the first creator with a full unit causes a demand, which applies to all within three rounds. Just under one each causes none.
- **Several continents alone do not miss the promise in the simulator.** With f down, the p99 was 1,047 ms among 7 validators, and 2,400 ms among 13 with 1% loss. Among 7 with that loss it was 2,795 ms on 0.2 cores and 3,190 ms on 0.12,
  where `atlantic` had 2,488 ms. The hosts' figures remain the only evidence for the row at full size.
- **A flood of enrolments needs scarce CPU time:** 826 ms on one core, 2,770 ms on 0.3, and 4,816 ms on 0.2 over 8 s. `FinalityLatencyTest` had 270 ms, but its hosts charge nothing for a staged payload's checks, so that test was not kept.

The simulator charges constants for CPU time, so these core counts are not those of real hosts. The tests show each mechanism, and not the published figures.

## Completeness of the known issues

The known issues were compared with the list of release 0.4.0's recorded bugs, library mismatches and manual errors, and with what the entries in `bugs/` say is left. For entries
without such a paragraph, only a search for words such as "still" was made. A bug counted as fixed if its entry says so; the fixes were not tried again. These were missing, and now have a row or a line:

| Bug | Test |
|---|---|
| [An overdue instruction is accepted](batch-interval.md) at a gateway with few working links | `AdmissionTest` |
| [A lying primary states a batch interval](batch-interval.md) | `AdmissionTest`: a failover takes 1,210 ms in place of 810 |
| [Frequent changes of credit, and a dropped unit of a remote key](credit-and-pipelining-trial.md#left-by-reading) | None |
| The Kafka connector's lag | None; it needs a benchmark |
| [`check-standby` with another directory](bugs/check-standby-ignores-running-process.md) | None |

Two leads of that list got no row. A probe's second copy can exceed its credit, but no run has counted that, and no effect on a user is known. `HeavyUnitPacer` keeps the cost of units that have left, which belongs to
the row on protocol version 4. [Another payload for a cancelled key of release 0.3.0](bugs/limits-of-the-conversion.md) is a limit with a sound argument.

**Still without a test** are the rows that only hosts or a benchmark show: 150 validators without a fault, 300,000 instructions per second, a member with 40% of the load, and the rates of sealing, `tail` and the HTTP gateway.
