# Thousands of cancellations could exceed the takeover timeout

**Found by** reading, after [a similar fault](slow-journal-never-active.md). It was not shown on processes.

**Cause.** A `DELETE` wrote its row's payload again, and a step's limit of 4 MiB counts only the requests' own payloads.

**Fix.** In [format 4](../gateway-journal-format-4.md) the cancel request is the sign of the row's sort value, which is updated without the content.

**Test.** `SqlJournalTest.cancellationWritesNoPayload`. Taking a large journal still has no timeout: each round trip has one, and a standby would need as long.
