# A new demand for staging released units of the previous one

**Found by** seed 73001854 (`confirmed_parents`).

**Cause.** A validator knew only the newest period of staging. In the first rounds of a new one, older units may pass the pacer, and that included a liar's late unit from the previous period, which had needed a confirmation a moment earlier.

**Fix.** Units below the end of the previous period stay enforced.

**Test.** `SeededRunTest.newDemandGivesNoGraceToAUnitOfThePreviousOne`.
