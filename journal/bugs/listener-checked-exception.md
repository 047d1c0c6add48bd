# A listener's checked exception skipped a receipt

**Found by.** An independent tester (a model) of the client library.

**Symptom.** After an undeclared `IOException` the gateway stalled for 22 s, and then delivered the later receipts.

**Cause.** The driver caught only `RuntimeException` and `Error`, after the next ordinal had advanced.

**Fix.** It catches `Throwable` there, and around each step, which may call a custom `SigningKey`.

**Test.** `GatewayHistoryTest.closesAfterACheckedExceptionOfTheListener`, which failed without the fix.

**Cost.** None.
