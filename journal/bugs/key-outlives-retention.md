# An expired key got its old outcome

**Found by** an independent test, on real processes.

**How it showed.** 30 days after a payment, and without other traffic, its key gave `final` with the old receipt, or 409. After the loss of the journal, every key of the retained history did.

**Cause.** Rows expired only by removal, two per new outcome, and a replay started each retention anew.

**Fix.** A lookup ignores a row whose retention has ended by both clocks, also one of release 0.3.0. A recovered outcome's retention starts at most 7 days after its block's time, which is the longest outage
that the gateway assumes. Between the earliest and the latest possible end, a `PUT` may be a retry or a new payment, so it gets 422.

| Option for that interval | Judgement |
|---|---|
| The old outcome | The bug, for up to a week |
| Pay | Pays a retry twice after an outage that dated the block early |
| 503 | The caller's loop would pay a retry when the interval ends |

An entry with another request secret is now dated in the same way, because its refusal ended early by an outage's length.

**Test.** `KeyReuseTest`. The simulator's checker accepts the new 422 only for a submission, after a journal has lost rows, and if an entry of the key is older than the retention. **Cost.** That 422.

**Amended** by [a later find](restored-pending-key-outlives-retention.md), which widens that 422 and the checker's rule.
