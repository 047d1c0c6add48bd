# The replay waited for ever at a cut-off validator

**Found by.** An independent tester (a model) who checked the clients' record against the promises, on real processes.

**How it showed.** A revoked gateway stayed in `recovering` while its own validator was cut off.

**Cause.** A `Gateway` leaves its receipt source only when an envelope is late, and the replay had none. Since the fence follows the replay,
this affected every key.

**Fix.** The fence starts after 1 s without a receipt. A revoked key sends one cancellation, which cannot be ordered.

**Test.** `DurableGatewayContract.replayLeavesAValidatorThatWithholdsTheReceipts` failed in both cases before the fix. The reproduction
passes.

**Cost.** None.
