# Cancellations during a pause made a gateway refuse everything

**Found by** an [independent tester](../credit-and-pipelining-trial.md) (a model), on real processes.

**Symptom.** Ordering was paused for 45 s, and the applications cancelled a few instructions. Within 40 s, three of eight Java gateways had an in-flight limit of 4, and refused with `OVERLOADED`.
A pause must refuse nothing below `max_in_flight_instructions`.

**Cause.** The backlog rule counts only time with receipts, so that a pause is no overload. `Router.removeEnvelope` recorded receipts for every envelope that it removed, also for one that a cancellation had replaced.

**Fix.** Only an envelope with a streamed receipt counts.

**Test.** `AdmissionTest.refusesNothingWhileTheApplicationCancelsDuringAPause` failed without the fix, at 156 open instructions.

With the fix, the same outage at a lower rate left every limit at 65,536, and only the admission timeout of 30 s refused instructions.
