# A promotion forked while the first site's uplink was congested

**Found by** an independent test of standbys. Two of seven validators shared a congested uplink, and one of their members promoted its standby. Both sites
signed the same rounds, and the honest member was muted.

**Cause.** Each own unit extended the permission to sign, on the assumption that a claimant would see that unit. The first site still received quorums, so it never
paused, and never asked for claims. A second rule made the same assumption: a claim eight rounds below the own last unit was ignored.

**Fix.** Only replies permit a unit. A signing validator repeats its pass every second, and a pass in which q - 1 peers show no rival claim permits units until 4 s after its start.
A claimant waits at least 5 s. A rival claim is set aside only if, before that permission ends, q - 1 peers show an own unit above it; one of them then shows that unit to the claimant.
The extension by own units, the lifetime of eight rounds and the exemption of claims below the fence are deleted. No message has changed.

| Option | Result |
|---|---|
| Extend the permission once q - 1 peers link or acknowledge an own unit | Not built. With rounds of about 2 s, the last delivered unit can lie at or below the claim, so the claimant ignores it |
| A permission counted in rounds, with a fence that much higher | Not built. The cluster would depend on q others for that many rounds after each recovery |
| Yield to every rival claim | Simpler, but each return of a first site would stop its standby for 5 to 8 s |
| Drop the end of an unused permission after 2 s | `resumedInstanceDoesNotSignTheRoundThatAnotherSignedMeanwhile` failed, because a copy of an intact disk makes no claim. It stays |

**Tests.** Three tests of `SigningPermissionTest` failed without the fix: `instanceWhoseUnitsReachNoQuorumStopsSigningBeforeAClaimantStarts`,
`instanceThatReachesNoQuorumStopsSigningBeforeAClaimantStarts` and `instanceWhoseUnitsReachAQuorumSignsThroughAClaimAndARestart`. The reproduction passes.

**Cost.** One request and one reply per peer and second, with two signature checks per reply. If the round trip to the (q - 1)-th fastest peer exceeds 2 s, units now wait for replies
although rounds take less than 2 s. A first site that still runs 0.4.0 keeps the bug.

**Left.** Two instances that start at once from copies of one disk make no claim. Excluding that needs peers that grant the permission to one process at a time, and so a
process identifier in the request. `SigningPermissionTest.instanceDoesNotSignBesideACopyThatHasJustGotItsPermission` is expected to fail.
