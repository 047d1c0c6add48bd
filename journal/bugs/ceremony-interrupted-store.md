# `ceremony install` kept a half-initialized or empty data directory

**Found by.** An independent tester (a model) of the ceremony and upgrades, on real processes. A tester of the operator's tools
found the empty directory.

**How it showed.** After an interrupted `install`, or with a `data/` that was created as a mount point, the validator took the
directory for a lost disk. A new cluster never started.

**Cause.** The directory's existence counted as the store's completion.

**Fix.** While nothing shows an earlier installation, the validator has had no shares and cannot have signed. `install` then opens
the store and writes the signing record unless it has one.

**Rejected.** The first fix initialized `data.tmp/` and renamed it, which cannot work on a mount point.

**Test.** `CeremonyTest.repeatedInstallationCompletesAnInterruptedStore`and `installationInitializesAnEmptyMountPoint`. Both failed without the fix, and both reproductions pass.

**Cost.** None.
