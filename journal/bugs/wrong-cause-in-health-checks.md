# `/readyz` and `/maintenancez` named a wrong cause

**Found by:** a tester (a model) who reviewed the fixes at the epoch boundary.

**How it showed:** A validator that could not write `entered-epoch` reported that it had no key shares. A joining validator reported
that its peers ran release 0.1.0.

**Cause:** The first runs without its keys until the write succeeds, and the status had only that role. The second gets no reports of
stored heights from peers of any release.

**Fix:** The status says whether the key directory has refused a write at the boundary. The note on 0.1.0 depends on the peer version.

**Test:** `StatusSamplerTest.readinessErrorNamesAnUnwritableKeyDirectory`, the two tests of an unwritable key directory in
`EpochBoundaryTest`, and `MaintenanceTest.joinerDoesNotTakeItsPeersForTheFirstRelease`. All failed without the fix.

**Cost:** None.
