# The manual's way to give up a key paid it

**Found by** an independent test, on real processes.

**How it showed.** After a 404, the manual advised a `PUT` and then a `DELETE`. That gave `final` in 80 of 80 attempts.

**Cause.** The cancellation races an instruction that is already signed. No test ran the advice.

**Fix.** The `PUT` has a deadline in the past, so it closes the key and cannot pay. The `DELETE` still follows, for an earlier `PUT` that is pending without that deadline.

**Test.** `GatewayProcessTest.checkGivingUp` reads the parameters from the manual, runs the procedure on real processes, and counts the order's instructions.
