# A payment to a name reached the name's former holder

This entry also covers `submit-pays-former-name-holder`, which is the same bug.

**Found by** two independent tests.

**Symptom.** A change gave a member's name to another member. `nauset submit --to NAME` with an older epoch file, or an HTTP gateway that was cut off, then
paid the former holder, which read the plaintext. If that member was removed, the payment was refused. A gateway without its epoch file could answer a correct retry with 409.

**Cause.** A sender asked the cluster only about names that it did not know, and `submit` resolved its names once, before its first connection. Nothing kept a name with its member.

**Fix.** [Two rules](../confirmed-names-and-keys.md). `reconfigure propose` and `approve` refuse a name that another member has ever had. Java and TypeScript resolve a name only under
the lease that already guarded the encryption keys, and `submit` does so for each line. The HTTP gateway still answers a known key without the cluster, but only with its outcome: a mismatch waits for the
confirmation. TypeScript now resolves a former name as Java does, so that the result does not depend on whether the sender knows of the new one.

**Test.** `ProposalReviewTest.refusesANameThatAnotherMemberHasHad`, `KeyDirectoryClientTest.aNameThatHasPassedToAnotherMemberResolvesInTheCurrentEpoch` and
`onlyIndexesResolveWhileTheEpochIsUnconfirmed`, `InstructionResourceTest.nameOfAnUnconfirmedEpochGivesNeitherAPaymentNorAConflict`, and two tests in `gateway-sealing.test.ts`.
The reproductions' changes are now refused, so their copies propose and approve with release 0.4.0.

**Second attempt.** The end-to-end check, once it paid to names, found that a revoked HTTP gateway answered a conflicting retry with 503 for ever, because validators confirm nothing to a revoked key. Such a key pays nobody, so it now resolves
names in the epoch that the refusals report (`KeyDirectoryClientTest.aRevokedKeyResolvesNames`). A failed confirmation also gets a backoff, because each request started another.

**Cost.** A process's first payment to a name waits for a new block. After 20 s without blocks, an HTTP gateway answers a new unsealed payment to a name with 503, where it answered 202. A member that rejoins
under a new index needs a new name.
