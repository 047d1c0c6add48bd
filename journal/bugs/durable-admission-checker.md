# The simulator took a logged own unit for an unsynced one

**Found by** a developer (a model), in seed 5002473 of commit `3056f354`: `durable_admission`.

**Cause.** The checker was wrong. The validator had logged round 10 without sending it, and restarted with damage below it. The start synced the log, and the unit
was admitted once its parents had been fetched. The checker counted as durable only the own units that were admitted at the start or sent since.

**Fix.** It also counts those up to the signing record at the start, and those of a recovering validator, which creates none. With only that change, the seed passes.

**Test.** The planted bug `count-unsynced-unit` shows that the check still finds an early admission.
