# A reverted archive volume was still claimed

**Found by.** An independent review, as a lead.

**Symptom.** After a volume was reverted to a snapshot in place, the validator reported the lost blocks as stored until the scrub reached them.

**Cause.** Only the marker showed whether the mounted archive was still there, and a snapshot has it.

**Fix.** Each step also looks for the newest file, which any revert removes, and otherwise opens the archive again.

**Tests.** `ArchiveMountTest.claimsNoBlockThatARevertedVolumeHasLost`.

**Cost.** One more `open` per step.
