# A proven liar could gather large units at one validator

**Found by** an independent review, which reproduced a known issue in the simulator: eight units of a proven forger and one link by a colluder paused ten validators for 13 s, on links scaled to 64.

**Cause.** Nobody links a proven liar's units, but they passed the pacer and became linkable. `SkippedUnits` ignored such a creator, so no validator demanded staging.

**Fix.** Its skipped units count like any other creator's. Refusing to release them was rejected: honest units link a forker's units until the proof arrives, and those would then wait for votes and fill their relays' windows.

**Cost.** A forker with large units can now cause a demand for staging, which any liar can also send.

**Left.** Each liar can still gather nearly one full unit before a demand. A bound on their sum would also be reached by honest units at a high load, and was not tried.

**Test.** `GatheredUnitsTest.largeUnitsOfAProvenForgerCauseNoPause`.
