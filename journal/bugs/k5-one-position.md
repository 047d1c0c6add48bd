# Two submit processes reported one position for two payments

**Replaced** in protocol version 4 by [request digests](../client-request-digests.md).

**Found by.** The developers (models), by reading (K5). Two independent testers (models) then showed it, with a cut-off and with a
restart of all validators.

**Symptom.** The first `submit` lost its claim with a line in flight, a second one paid an equal line under that number, and both
exited with 0.

**Cause.** The claim was checked only before a line was signed.

**Fix.** Each validator assigns each of a gateway's entries to at most one claim, and syncs that to `claims/` before it answers. `submit`
prints a receipt only once a quorum has assigned the entry to it. Two quorums share an honest validator, so at most one process prints
it. The other fails, and names the lines. No timing is involved.

**Rejected or failed.** Failing whenever the claim has lapsed would end `submit` at every pause or restart of the cluster, which
the promise check rightly expects it to survive. The first fix kept, in memory, the ordinals that other claims had seen with a grant.
That failed once more than f validators had restarted, and caused [a stall](submit-split-claim.md). A durable record of grants would
make a validator that was down when a claim began contest that claim's entries. An assignment covers only what a process has asked for, so it does not.

**Test.** `EntryOwnersTest`, `GatewayClaimTest` and `SubmitReportTest.qualifiesAFinalLineThatMayBeFromAnotherProcess`.
`EntryOwnersTest.assignsEachEntryToOneClaim` replaces two tests of `GatewayClaimsTest`, of which the one with a restart was an expected failure.

**Cost.** One more round trip to a quorum before a receipt is printed, and at each validator up to one `fdatasync` per block and running
`submit`, on a thread of its own. Validators of earlier releases assign nothing. A new or wiped one knows no earlier assignment, so it counts among the
f faulty ones for a process that has been suspended since before its start.
