# `submit` listed final lines as never final

**Found by** an independent tester (a model) of the clients.

**Symptom.** `lines 124 to 1706 will never be final`, although 11 of them had receipts.

**Cause.** The report merged neighbours of a list from which the printed lines had been removed.

**Fix.** A range also ends where the sequence numbers are not consecutive. That covers conflicts too.

**Test.** `SubmitReportTest`. It failed without the fix, and the reproduction passes.

**Cost.** None.
