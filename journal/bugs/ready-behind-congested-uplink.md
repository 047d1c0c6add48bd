# A validator whose units were never ordered was ready

**Found by:** an independent test.

**How it showed:** Behind a congested uplink it answered `200 ready` for over a minute, while its peers saw it up to 164 rounds behind.

**Cause:** Readiness checked that checkpoints arrive and that the own round advances locally, but not that a block includes an own unit.

**Fix:** `UnorderedUnits` reports a unit that is 5 s old, if neither it nor a later one is ordered and the last ordered one is over 8 heights old. `/readyz`, `nauset_signing_stopped`, the margin and `nauset status` use that. A limit in rounds alone was rejected, because 20 rounds are 1 s under load and 50 s when idle. Submissions are not refused for it: proxies may still order them, and gateways leave a slow validator by themselves.

**Test:** `HealthReportTest.validatorBehindACongestedUplinkIsNotReady` was an expected failure.

**Cost:** None.
