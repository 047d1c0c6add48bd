# `submit` did not name the validators' full disks

**Found by** a model that reviewed release 0.1.0.

**Symptom.** The error said that the validators may be cut off from a quorum.

**Cause.** With full disks nobody signs, and the refusal of `GetGatewayStatus` named only the old checkpoint.

**Fix.** A stale validator with a full disk names the disk.

**Test.** `AccessControlTest.namesAFullDiskAsTheCauseOfAStaleState`, which failed without the fix. The reproduction expects the words
"nearly full", which are for a disk that still signs; a copy that also accepts "full" passes.

**Cost.** None.
