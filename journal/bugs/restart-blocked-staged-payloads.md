# A creator that restarted during staging got no large payload ordered for 8 s

**Found by** an independent test, by reading, and [reproduced in the simulator](leads-of-staging.md).

**Cause.** A creator whose payloads have missed some peers may have only one in the pacer's pool. The payloads that it had abandoned in its restart kept that space until they expired, 196 rounds later.

**Fix.** A payload counts towards that limit for at most 16 certified heights. It stays in memory and in its creator's window, so the objection to releasing it early does not apply: no holder forgets it.
The limit bounds what peers fetch per round. A liar that lets its payloads be ordered frees the space in about eight rounds, so waiting for 16 gains it nothing.

**Cost.** None measured. The creator still waits for up to 16 heights per abandoned payload in the pool.

**Test.** `StagedPayloadsTest.creatorThatRestartsDuringStagingHasItsNextPayloadsOrdered`, which was expected to fail.
