# `/maintenancez` ignored unreadable blocks

**Found by.** A reviewer (a model), by reading.

**How it showed.** In the simulator, blocks that only this validator held left the answer after a read error, so a wipe could have
destroyed their last copy.

**Cause.** The check used the readable heights of the log.

**Fix.** While the store has unreadable blocks, its missing heights need f + 1 holders too.

**Test.** `MaintenanceTest.unreadableBlocksThatNoPeerHoldsForbidAWipe`, which failed without the fix.

**Cost.** With an unreadable archive, heights that no peer holds give 503 too.
