# `submitAsync` could report a recorded instruction as never signed

**Found by** an independent test, by reading.

**Symptom.** The caller's timeout could complete the result while the recorder ran. The application's journal then held a payment that was reported as never signed, and a crash before its cancellation resent it.

**Cause.** The gateway checked the result, called the recorder, and only then completed the result.

**Fix.** The admission claims the `AdmissionFuture` before it takes a number, and the caller can no longer complete it afterwards.

**Test.** `AdmissionTest.aTimeoutDuringTheRecorderDoesNotReportARecordedInstructionAsUnsigned`.

**Cost.** One atomic operation per instruction.
