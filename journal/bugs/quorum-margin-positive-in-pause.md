# The quorum margin showed a spare validator during a pause

**Found by:** an independent test.

**How it showed:** Two of four validators lost their HSM. After 75 s without a block, all four reported `nauset_quorum_margin` 1 and `nauset_signing_stopped` 0, and no probe named the failed ones.

**Cause:** Both compared rounds with the quorum round, which stops in a pause too.

**Fix:** After 5 s without a checkpoint, the margin counts only validators with a unit above the quorum round, and is at most -1. `/readyz` names the others. A validator whose next unit has waited 5 s for its signature or its sync has stopped signing, whatever the cluster does. A full disk is left out on purpose: with that state a validator redials late, and retention on a full disk needs its peers.

**Test:** `HealthReportTest.quorumMarginIsNegativeWhileTwoOfFourDisksHang` and `validatorWithAHungDiskHasStoppedSigningWhileOrderingPauses` were expected failures. `readinessErrorOfAPauseNamesTheCause` is new.

**Cost:** If every disk stalls at once, submissions are refused after 5 s instead of 8 s.
