# The promise check's `smoke` part failed on starved cores

**Found by** a developer (a model), whose one run of `checks/promises/run --seed 1 smoke` on overloaded cores had 619 submissions without an outcome.
Its records were lost. The runs below had two cores, shared with busy loops and other work.

| Busy loops | Runs | Result |
|---|---|---|
| 1 to 24 | 5 | Every instruction had an outcome, but two or three planted defects went unreported |
| 4, before freshness proofs | 2 | 8,291 and 2,972 without an outcome |
| 30 | 1 | 7,612 without an outcome |
| 30, with `drain_seconds` 900 in place of 60 | 1 | All 6,757 accepted instructions were final, after at most 200 s |
| The same with the handshake fix, on a quieter machine | 1 | All 6,316, after at most 115 s |

## Submissions without an outcome

**Cause.** Nothing was dropped: the gateways still held those instructions, and were retrying when the drain ended. The restarted validators needed 34 to 77 s to vote.
Then every gateway had three or four handshakes open, which timed out after 10 s and began again, so most had no link for a further two minutes.
[Those handshakes are fixed](handshake-collapse.md). The rule `explicit_outcome` and its 60 s are unchanged, so cores that are this starved still fail it.

## Unreported defects

**Cause.** Three defects depended on the run's speed. Two need receipts in seconds with a quorum, and a slow run had none. The third swapped two entries that could both be a liar's
enrolments. Conversely, a slow run broke the latency rules by itself, so two other defects counted as reported whatever the checker did.

**Fix.** The run's delays and refusals are removed from the records before a defect is planted, and a rule counts only if the records pass it without the defect. Entries are
chosen from the busiest client.

**Test.** The kept records of three failed runs now give all 27 defects.

**Cost.** One more comparison.
