# `/maintenancez` counted an old signature as recent

**Found by.** Known by reading; an independent tester (a model) of the known bugs showed it on real processes.

**How it showed.** After a restart or a freeze, the answer was 200 for 5 s, although a needed peer had stopped signing 17 s
before.

**Cause.** A signature was dated by its unit's admission.

**Fix.** A peer must also report the age of its newest signature. The report echoes the query's monotonic time, so no delay makes
it look recent. For a peer below version 3, the wall clock in its newest unit must be within 5 s.

**Rejected.** Requiring that the peer's unit links a recent own unit proves its age without a message, but a validator with a hung
disk could then never be restarted safely.

**Test.** `MaintenanceTest.unitThatArrivesLateIsNoRecentSignature`; all four cases failed without the fix. The reproduction passes
with both triggers.

**Cost.** During an upgrade, an old peer whose clock is seconds behind does not count.
