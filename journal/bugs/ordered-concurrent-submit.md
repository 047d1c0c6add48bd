# An ordered gateway with several threads missed the 3 s

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** With 16 threads and a `sequenceRecorder` of up to 10 ms, the p99 was 4 to 6 s without any fault, and load was
refused.

**Cause.** Number n + 1 was sent while n was still being recorded. The block skipped it and its successors, and each resend had a
new hole.

**Fix.** `RequestSorter` holds an ordered gateway's request until all lower numbers have been requested, or for 1 s.

**Test.** `GatewayHistoryTest.sendsNoOrderedEnvelopeWhileALowerNumberIsBeingRecorded`, which failed without the fix.

**Cost.** A number above one that never comes is sent 1 s later.
