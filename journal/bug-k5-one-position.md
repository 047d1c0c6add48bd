# Two submit processes reported one position for two payments

**Found by.** The developers (models), by reading (K5). Two independent testers (models) then showed it, with a cut-off and with a
restart of all validators.

**Symptom.** The first `submit` lost its claim with a line in flight, a second one paid an equal line under that number, and both
exited with 0.

**Cause.** The claim was checked only before a line was signed.

**Fix.** With each grant, a validator reports the highest next ordinal that it has reported to any other claim. `submit` prints a
receipt only once a quorum has granted its claim with that entry, and no other claim before. Two quorums share an honest
validator, so at most one process prints it. The other fails, and names the lines. No timing is involved.

**Rejected or failed.** Failing whenever the claim has lapsed would end `submit` at every pause or restart of the cluster, which
the promise check rightly expects it to survive.

**Test.** `GatewayClaimsTest.reportsTheOrdinalsThatAnotherClaimHasSeen`, `GatewayClaimTest` and
`SubmitReportTest.qualifiesAFinalLineThatMayBeFromAnotherProcess`.

**Cost.** One more round trip to a quorum before a receipt is printed, and a new field in `GatewayStatus`. Validators of earlier
releases omit it, and give no protection.

**Still open.** Validators remember claims only in memory. If the first process stays cut off until more than f validators have
restarted after the second one's payment, both still print that position. `GatewayClaimsTest.reportsTheOrdinalsThatAnotherClaimHasSeenBeforeARestart`
is expected to fail. The remaining fix is a durable record of each key's last claim, written before the grant. It was not attempted. Its
difficulty is a validator that was down when a claim began: it must not contest that claim's entries, or ordinary crashes end `submit`.
