# `reconfigure status --wait-for-epoch=0` did not wait

**Found by:** CI, on a saturated machine.

**How it showed:** `ConsortiumProcessTest` failed, because the command gave up after one round of calls had timed out.

**Cause:** 0 was also the option's default, which meant no wait. But a new cluster is in epoch 0.

**Fix:** The option has no default, and any given epoch is awaited until the timeout.

**Test:** `ReconfigureProcessTest` expects the timeout's message. The CI failure shows the other one, which was given before the fix.

**Cost:** None.
