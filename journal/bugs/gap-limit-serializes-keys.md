# At its member's limit of gaps, a durable gateway paid 3 keys per second

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) that reviewed the [tags of all keys](lost-key-other-payload.md), on real processes. It was never released.

**Symptom.** Of 300 keys, 145 were pending after 50 s, and new keys got 429. Release 0.2.0 took 0.6 s.

**Cause.** Tags and instructions alternated, and an instruction waits for its tag. So each key was a gap, and no two envelopes could be merged.

**Fix.** The keys of one transaction form runs of 256, 64, 16, 4 or 1: first the tags, then the instructions. A tag's digest gives the run's length,
and so the number that it names. Once an instruction has overtaken an earlier tag, or the fence's marker
is late, new keys wait for the open tags, until a tag is final above a gap.

**Rejected.** A run of any length would have to be inferred from the neighbouring tags, which the retention or a fence can remove. One tag for a
whole run cannot be found from one key. A validator's `BEYOND_WINDOW` is only a claim, and the next receipt clears it.

**Test.** `SqliteGatewayTest.keysThatArriveSeparatelyAtTheGapLimitFormOneRun`, `StaleJournalContract.keysOfARunKeepTheirReceiptsAfterALoss` and
`rollbackFencesTheWithheldInstructionsOfARun`. `rollbackInPlaceFencesEveryWithheldInstruction` now submits its keys one at a time, for the same
numbers as before, and `TagsTest.encodingIsStable` has the new, unreleased encoding. The tester's 300 keys take 7.0 s, against 2.7 s for another
member, on a busy machine.

**Cost.** While a journal has orphans, a new key looks up seven digests in place of three. At the limit, a new key's 202 takes up to 4 s.
