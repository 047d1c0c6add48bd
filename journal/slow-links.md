# Repetitions on slow links

**Problem.** A validator that every quorum needed received at most twice the load. One pause of 2 s became an outage of 34 to 43 s
(prototype runs). Every repetition was driven by a timer, which on a slow link expires for every message.

**Decision.** A ping proves that a message has left the link before it is repeated. Fetches wait for the measured queueing delay, and
for a drain period after a stall.

Figures are from `SlowLinkTest`: 1.2 MB/s of load, a link of 2.4 MB/s, exactly q validators, a pause of 2 s. Each cell is the received
payload bytes per submitted byte, and the highest latency in ms. A star marks a run that had not drained after 10 s.

| Version, each with pings | 4 validators | 13 | 31 |
|---|---|---|---|
| Fixed fetch delays | 1.23, 3,647 | 1.51, 10,214* | |
| Measured delay alone | 1.23, 3,647 | 1.68, 9,453* | |
| Half of the longest of three rounds alone | 1.13, 3,453 | 1.64, 3,677 | 1.44, 4,468* |
| Both | 1.13, 3,453 | 1.01, 3,641 | 1.04, 3,861 |
| Both, after [block time](block-time.md) began to hold envelopes | | | 4,507 |
| Measured delay and a drain period | 3,366 | 3,824 | 3,967 |
| And one more empty unit after a stall (later replaced by a wait per envelope) | 3,426 | 3,354 | 3,445 |

**Wrong guesses.** The repeated newest unit looked like the whole cause. It is at 4 validators. With more, the fetcher asks one further
peer for the same queued unit every 200 ms. A measured delay was then expected to suffice, but the first large round has no sample yet.
"Half of a recent stall" applied to several rounds, so liars could have prolonged a 5 s outage to over 20 s; a drain period is used once.

| Rejected without building | Reason |
|---|---|
| Back off per slot | Each colluder that ignores a request doubles the wait |
| Adapt to reply times, or to needless fetches | Liars set both |
| Wait while the creator's connection delivers bytes | A liar sends slowly |

The measurement counts only admitted children and takes the (f + 1)-th highest delay, so liars cannot raise it. Its cost: when at most
f creators have large units, those are still fetched once the drain period has ended.

On four real processes, with 300 kB/s over a link of 600 kB/s and a busy machine, p99 was 3,180 ms before the last change and 3,218 ms
after it, with no refusal. The aim was 3,000. The pause and the transfer of its backlog take about 2.6 s of that; only smaller units would
finalize the oldest instructions sooner.

**Smaller units after a stall.** After 1.5 s without a unit, the next one now takes an eighth of the queue, and each further one a tenth more. The
same real test, on a busy machine and not alternated, then gave 2,674, 2,670 and 2,693 ms against 3,299, 3,233 and 3,321. With the earlier rule for
block time, six runs gave 2,436 to 3,148.
