# Withheld units of ordinary size slowed every round

**Found by.** An independent test of release 0.4.0 on 64 hosts.

**Symptom.** 21 liars that sent units of 60 KB to three validators gave receipts of 24 to 30 s.

**Cause.** Such units were not heavy, so their recipients linked them, and all others fetched them from those three within the round. Nor did anything pace units full of empty instructions.

**Fix.** [Staged payloads](../staged-payloads.md), in protocol version 5. A validator that relays too much demands them, and an instruction counts as at least 128 bytes.

**Tests.** `StagingDemandTest.unitsThatOnlyOneValidatorGetsStopBeingRelayed`, `StagedPayloadsTest.unitFullOfEmptyInstructionsIsNotSmall`, and `BusyCreatorTest.floodersDelayNoBusyCreatorThatNoQuorumNeeds`, which was an expected failure.

**Cost.** Three more rounds per receipt while staging is demanded. A cluster has the bug until it activates version 5.
