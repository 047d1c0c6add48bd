# A liar could show withdrawn approvals as pending

**Found by.** An independent tester (a model) of the core, by reading.

**How it showed.** In a unit test, `reconfigure status` listed the approvals of an earlier counter that two of seven validators
reported.

**Cause.** A report names a statement by its digest, which does not show its counter, and the old signatures stay valid. No
validator would have ordered them.

**Fix.** `pending_approvals` lists a statement only if f + 1 validators report it.

**Test.** `ClusterViewTest.showsNoApprovalsThatOnlyTheFaultBoundReports`, which failed without the fix.

**Cost.** Approvals that only f validators still hold are not shown, although the next `approve` uses them.
