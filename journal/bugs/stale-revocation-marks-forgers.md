# One member made honest validators forgers

**Found by** an independent test. A member's revocation stayed queued for over a minute, behind its subject's deadlines, while the member's key was replaced.
Honest validators then put it into their units, and marked one another as forgers. The cluster certified one block per 3 s and did not recover. With one
false attestation, an honest validator built another block and exited, or the replaced key's revocation became final.

**Causes.**

1. `StaleEnvelopeFilter` checked a changed member's envelopes only for 1,024 units, on the assumption that nothing stays queued for longer.
2. The [deferral for deadlines](deadlines-expire-after-pause.md) had no bound, and held a revocation because it has its subject's client ID.
3. `ParentSelector` waited 3 s for a quorum without forgers in every round, even when too few unmarked validators existed to form one.

**Fix.** Each submission records the epoch of its check, read before the check starts. `SubmissionQueue` checks a member's signature again when a unit of a
later epoch takes it, and checks the format every time. The filter is deleted. After a timeout, `ParentSelector` waits again only once q trusted
creators have sent new units. That also helps a cluster with one real forger and one stopped validator out of four.

A member's own envelopes now queue under the member's ID, and one of them is always accepted. Before, a stolen gateway key could fill the member's share and
have its own revocation refused as `OVERLOADED`.

**Other paths into a unit,** by reading the code:

| Path | Why its verdicts are current |
|---|---|
| Requeued, held and deferred envelopes | They leave the queue only through the check above |
| A staged payload, an unsigned unit, a batch at a proxy | The epoch's end returns them all to the queue |
| Envelopes forwarded to this validator | Only gateways sign them, and the `ProxyQueue` ends with its epoch |
| Control records | The `ChangeDriver` ends with its epoch |
| A worker's verdict that arrives after the boundary | `EpochSession` drops it |

**Rejected.** Checking every member signature at inclusion lets a member load the consensus thread. So does never forgetting a changed member.
Refusing without a second check is wrong if the first one ran just after the keys changed.

**Tests.** `SubmissionQueueTest` (`checksAMemberSignatureAgain...`, `acceptsARevocationWhileGatewaysFillTheirMembersShare`),
`DeadlineDeferralTest.revocationBehindItsSubjectsDeadlinesIsFinalBeforeItsMemberKeyIsReplaced` and `ProvenForgerTest.quorumThatKeepsNeedingTheForgerWaitsOnlyOnce`.
In seeded runs, members now keep signing with a key that the running change replaces, and the invariant `valid_signatures` checks every honest unit.
The planted bug `keep-verdicts-across-epochs` shows that the seeds find a missing check.

**Cost.** One more signature check per queued member envelope and epoch change, on the consensus thread. A unit drops at most its signature budget of invalid ones.
