# In TypeScript, one record with a pruned receipt hid the outcomes of all later payments

**Found by** an independent test.

**Symptom.** A gateway resumed a record whose receipt retention had deleted. New payments were paid, and then failed with `OUTCOME_UNKNOWN`, at every restart. With one validator down, they got no outcome at all.

**Cause.** One receipt stream served all instructions, and started at the oldest record's ordinal.

**Fix.** At the first `PRUNED` below the cursor, that stream continues at the cursor. The records whose numbers the cursor shows as closed pass to `RecordRecovery`, which asks every validator for their
streams and for each number's own receipt. It fails a record only when all have pruned it, and otherwise retries with a backoff. One claim suffices for the handover, because that decides nothing.

Java's listener is promised every receipt from `nextOrdinal` on, so a gateway whose start is pruned still closes with `PRUNED`. A start at a later ordinal finds the resumed numbers by lookup.

**Test.** Three tests in `gateway-outcomes.test.ts`, from "fails only the record whose receipt is pruned" on. The last one guards the handover after a lie.

**Cost.** While a record is undecided, each attempt holds a connection to every validator.
