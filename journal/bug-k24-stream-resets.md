# A client could reset streams without a limit (part of K24)

**Found by** a model that compared the code with its libraries' sources.

**Symptom.** By reading: a reset frees its slot of the 256 concurrent calls at once.

**Cause.** gRPC's limit on resets is off by default.

**Fix.** A connection closes after 1,024 resets in 5 s.

**Test.** `RequestParsingTest.closesAConnectionThatKeepsResettingStreams`, which failed without the fix.

**Cost.** None for a client that cancels fewer calls.
