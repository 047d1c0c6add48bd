# K2: a cancelled key paid after a journal restore

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by.** It was a documented limit; an independent tester (a model) reproduced it on real processes.

**How it showed.** A key got `cancelled`, the journal was restored, and a repeated `PUT` got `final`. An expired key that was repeated
without its deadline would too.

**Cause.** The entry of a cancellation or expiry names neither the key nor the payload.

**Fix.** From protocol version 3, a cancellation can carry 32 bytes. The gateway puts a hash of the key there. For a key with a deadline, it
orders such a tag under the preceding number first. A gateway sees only its entries' digests, so each tag is chosen such that its digest
modulo 3 gives its kind.

**Rejected and failed.** A digest in the expiry's entry would break `isExpiry` in released clients. Sending the tag and the instruction
together saves a round trip, but a fence could then cancel the tag alone.

**Test.** `StaleJournalContract.cancelledAndExpiredKeysKeepTheirOutcomesAfterALoss` failed without tags. The reproduction passes.

**Before version 3** the order cannot tell whose a cancellation is. After a foreign one, unknown keys get 422 for the key retention
(`lostUntaggedOutcomeRefusesUnknownKeysForTheRetention`). A lost fence looks the same, so a restore across a restart costs that availability too.
A lost payment [does too](lost-key-other-payload.md). Two journals that
start together differ by the random length of their fences (`shorterOfTwoUntaggedFencesAdmitsNoKey`). If those are equal, with probability
1/1,024, each signs one key until it is final (`sessionWithoutATagSignsOneRowUntilItsFirstPayment`); an equal first key defeats that too.

**Cost.** Protocol version 3. A key with a deadline takes two entries and two receipt latencies. Whoever can guess a key can find its tag.
