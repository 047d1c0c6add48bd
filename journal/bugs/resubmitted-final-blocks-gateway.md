# Repeats of final numbers delayed new instructions

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** After 6,000 to 20,000 repeats, new instructions took 7 to 40 s.

**Cause.** A repeat was signed and routed besides its lookup. Validators say nothing about a final envelope, so these filled the
windows and made every link late.

**Fix.** A repeat that the gateway has seen as final, or that a validator reports so, is only looked up. It is signed if that
lookup fails, and one `NOT_FOUND` ends the trust in such reports.

**Test.** `GatewayHistoryTest.sendsOnlyTheRepeatedNumbersThatAreOpen`, which failed without the fix, and
`sendsARepeatedNumberThatALiarReportsAsFinal`.

**Cost.** A liar can delay an open, repeated number by one lookup. The repeats themselves still take a round trip per 16.
