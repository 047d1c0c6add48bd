# The fault schedule exceeded the fault bound with a second disk loss

**Found by.** Seed 7402779 on `9e893c79`.

**How it showed.** `progress_change`: a committee of seven, with two absent members, ordered nothing. A third member was recovering, and had
four replies of the five that it needs.

**Cause.** The schedule, not the product: three faults where f is 2. That member had lost its disk while it observed, had recovered and had
signed `ready`, but no unit yet. So it still counted as faulty, and the schedule let any faulty validator lose its disk again.

**Fix.** A further loss needs no room in the fault bound only until the validator has confirmed its signing record. Schedules change only
where a committee would have more than f members that are absent or faulty.

**Test.** The seed passes. `EpochBoundaryTest.recoveredObserverIsFaultyButNeedsNoRecovery` checks the distinction.

**Cost.** None.
