# A missing object hid that a store failed every read

**Found by** seed 83022092 (`true_claims`).

**Cause.** A probe reads up to three objects, and takes any answer for a working store. The two block files failed, and the index object had been lost, which is an answer. The validator then kept claiming its released blocks.

**Fix.** After a failed read, only a successful one verifies the store. The missing object still keeps the breaker closed, so that it is found and rebuilt.

**Cost.** A store with an unreadable oldest object and a missing newest one has none of its blocks claimed until the next probe.

**Test.** `SeededRunTest.missingObjectDoesNotHideThatAStoreFailsItsReads`.
