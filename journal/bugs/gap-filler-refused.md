# An ordered gateway refused the number that filled its gap

**Found by.** An independent tester (a model) of the client library.

**Symptom.** With a limit of 4 and 32 submitting threads, number 17 was refused for ever, while eight instructions waited for it.

**Cause.** Every number below the lowest in flight shared one allowance, which a descending series used up.

**Fix.** The table tracks the used numbers, and always accepts the lowest unused one while it is below all open ones.

**Test.** `GatewayHistoryTest.acceptsTheLowestUnusedNumberAfterADescendingSeries`, which failed without the fix.

**Cost.** One more instruction in flight.
