# Two instances ended each other's database session for ever

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** With 64 MiB pending and a link of 100 Mbit/s, neither became active.

**Cause.** The standby took a statement of over 5 s for silence, and one statement read all pending rows.

**Fix.** A round trip carries about 256 KiB, and the holder sends a [heartbeat](takeover-without-track-activities.md) between any two.

**Test.** `DurableGatewayContract.heartbeatContinuesWhileLargePayloadsAreWrittenAndRead` failed without the bound. The reproduction passes.

**Cost.** More round trips for large batches. A link below about 1 Mbit/s still looks silent.
