# A repeated `ceremony install` kept a half-initialized store

**Found by.** An independent tester (a model) of the ceremony and upgrades, on real processes.

**How it showed.** The validator took the directory for a lost disk, and a new cluster with one absent member never started.

**Cause.** The store was created in place, and its existence counted as its completion.

**Fix.** `OfflineStore.initializeStore` creates it in `data.tmp/`, after deleting a stale one, and renames it durably. `validator
join` uses the same function.

**Test.** `CeremonyTest.repeatedInstallationCompletesAnInterruptedStore`, which failed without the fix. An adapted copy of the
reproduction injects its fault into `data.tmp/`.

**Cost.** None.
