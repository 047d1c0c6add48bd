# A replay stalled at pruned receipts if no quorum answered the gateway

**Found by** the simulator.

**How it showed.** With f stopped validators and others that ignored the gateway, its replay stayed at a pruned ordinal, although the cluster ordered its sessions.

**Cause.** Only a quorum's answers could skip receipts. [Skipping sooner was rejected](../gateway-sessions.md#the-simulator), because a slow archive would have cost a week of refusals.

**Fix.** Skipped ranges are now [requested again](archive-outage-refuses-keys.md), so that objection is gone. If validators report a session beyond the receipts, and no receipt arrives for 20 s, the channel searches for the first
retained ordinal beside the router. Without a quorum, it continues 15 s after f + 1 validators have each delivered a receipt, so an honest one has pruned what it skips.

**Test.** The simulator combines hostile links with pruned receipts again, and `SessionChannelTest.skipsPrunedReceiptsWithoutAQuorum`. **Cost.** None while receipts arrive.
