# Validators refused a snapshot to a removed member whose share they still needed

**Found by.** An independent tester (a model) of stalls, on real processes.

**How it showed.** After a power loss between the epoch proof and the last block, a connected quorum of the old committee made no
block. Its fourth validator was being removed, and lacked pruned blocks.

**Cause.** The newest known epoch marked the member as removed, and removed members got no snapshot. The checkpoint in the stored
proof was not used either.

**Fix.** A removed member gets any snapshot up to its last block. A built block H is certified with the checkpoint of the stored
proof.

**Test.** `EpochBoundaryTest.removedMemberWhoseShareIsNeededGetsASnapshot` and `checkpointInTheStoredProofCertifiesTheLastBlock`.
Both failed without the fix. The reproduction passes.

**Cost.** None measured. Such a snapshot shows nothing that the member could not derive from its blocks.
