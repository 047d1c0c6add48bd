# One rule for the client's queries, in which silence is no evidence

**Problem.** Seven classes of the client each had their own retries, hedging and conclusions, and `PRUNED` alone had needed a dozen
fixes. Two wrong answers remained in 0.3.0, both on real processes:

- A proxy silenced one connection to the only archive. `nauset tail` printed 3 of 100 entries, and exited with `PRUNED` after 10.7 s.
- A reader far behind the only archive paused for over 30 s. In 9 of 14 runs it then hung or reported `PRUNED`. The archive streamed
  a later range, a validator with a stream was no candidate for the missing position, and its idle stream counted as its answer.

Both came from one assumption: that a validator which delivers nothing for 10 s lacks the data.

**Decision.** `QuorumQuery` is a state machine without I/O. A `CompletionRule` says which replies suffice, and a `QuerySchedule`
when to ask. Blocking calls, the end position, a gateway's start, receipt lookups, the receipt stream's search and the reader all run it.
It yields `Pruned` only if every validator has answered.

One dead validator can now prevent `PRUNED` for ever, but a durable gateway must get past deleted receipts, and skipping them is safe
for it. So a quorum of `PRUNED` answers and 10 s without progress from the others end the query as `UNAVAILABLE`, with the names of the
silent validators and `isPrunedAtQuorum()`. f validators can neither cause nor prevent that. They can delay it with a bounded number of
parts of a message.

| Option | Result |
|---|---|
| Reconnect, and keep the old conclusion | Fixes the first case, but an archive that restarts for over 10 s still gives a false `PRUNED` |
| Wait for the silent validator without limit | One dead validator would stop every durable gateway whose receipts are deleted |
| A new error code | Validators never send it, and programs that retry `UNAVAILABLE` already do the right thing |
| Abort a silent request after 10 s | Needs a second timeout, or loses the archive to one lost request ([earlier attempt](bugs/silent-validator-doubles-pruned-wait.md)) |
| **Abort it after 5 s, once f + 1 have answered `PRUNED`** | Two connections fit into one timeout: a start beside a frozen validator ends after 12 to 13 simulated seconds. Each 8 KiB is progress, so a slow archive keeps its connection |
| Release later ranges only after f + 1 `PRUNED` answers | Misses validators that refuse with another error. A validator with a later range is therefore a candidate whenever no trusted one is idle |

**Lookups.** Sixteen run at a time. With a timeout for each, 2,000 repeats beside a frozen validator would take over 1,250 s, so a
query inherits the silent validators from its predecessor, until a receipt arrives. The existing limits of 90 and 150 simulated seconds hold.

**What failed.** The first search went on after an archive had supplied all receipts, and the idle gateway held 15 connections
instead of 7. It now rests until a link reports `PRUNED` again. Deleting the fallback for validators without a role made every end query
of the tests time out: the fake validator had relied on it.

**Costs.** An archive that needs over 5 s to begin each answer gives `UNAVAILABLE`; the limit was 10 s. A start no longer scans for
receipts that no validator lists, which only validators before 0.3.0 needed.

**Not converted.** `GatewayClaim` renews a lease across epochs and has no result at which it ends. It shares only `ErrorTally`, which
now detects refusals and nothing else. The TypeScript client reads from one validator, and already reports silence as a timeout.

**Converted later.** `GatewayClaim`, `SessionIdPoll` and `RetainedOrdinalSearch` now use the query as their scheduler, with a rule that never
completes. They lost their own timers, retry delays and widening, and keep their conclusions, which differ: a lease, each ID with f + 1 reports, and the
(f + 1)th lowest of a quorum's bisections. The query needed two additions: it starts with as many validators as its rule needs replies, and a claim can bring
a poll forward. The code is about as long as before; the gain is one rule for timeouts and pauses.

**Tests.** `QuorumQueryTest`, and `PositionSearchTest` in simulated time, whose three cases for the two bugs fail without the changes to the selector and the reconnection.
The tests that expected `PRUNED` beside a faulty validator keep their scenarios and time limits, and expect the new error.
