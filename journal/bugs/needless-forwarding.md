# Validators forwarded to liars while their uplinks had room

**Found by:** the trace of 64 hosts in [where the time goes](../where-the-time-goes.md).

**How it showed:** Under lies, up to 30 of 43 validators reported a scarce uplink while they used a quarter of it. They reduced their credit, and forwarded up to 13 MB/s,
a third of it to censors.

**Cause:** The decision used the current estimate, which every delay at a sender or recipient lowers. With f liars, its lower quantile was the slowest honest recipient.
Slow rounds also lowered the budget per unit.

**Fix:** The load is compared with the highest estimate of 60 to 120 s, two thirds of the peers must measure a delay, and the median limits the lower quantile.
See [forwarding under faults](../forwarding-under-faults.md).

**Test:** `ForwardingTest.slowRecipientsCauseNoForwarding` and `peerThatWithholdsItsPayloadsIsNoProxy`, `UplinkSaturationTest`, and
`UplinkEstimateTest.liarsAndOneSlowRecipientDoNotLowerTheEstimate`.

**Cost:** A link that becomes narrower is noticed only after 2 s of backlog.
