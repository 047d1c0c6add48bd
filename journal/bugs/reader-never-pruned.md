# A reader never got PRUNED beside two lagging validators

**Replaced** by [one rule for all queries](../quorum-query.md).

**Found by.** An independent tester (a model) of the first fixes of the client.

**Symptom.** With two of seven validators cut off below the position, `readBlock` returned null for ever. The new rule for
`PRUNED` had introduced that. An idle gateway with a pruned start did the same, also before.

**Cause.** The rule needed a silent stream or a new failure from every other validator at once, but only one lagging validator
gets a stream.

**Fix.** Once a quorum has answered `PRUNED`, a status that shows the lag counts as a failure, and so does a stream that was
silent for 10 s. Each status evaluates the rule.

**Test.** `EntryReaderTest.reportsAPrunedPositionAlthoughTwoValidatorsLag` and
`GatewayHistoryTest.reportsAPrunedStartWhileIdleAlthoughValidatorsLag`; both failed without the fix.

**Cost.** None. Validators that claim the data and withhold it still delay `PRUNED`: two of them did so for over a minute.
