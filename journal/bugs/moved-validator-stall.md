# A quorum with a moved validator stopped for good

**Found by** an independent tester (a model) of crashes and partitions. One validator of four had moved, another was down, and the moved one's
packets were lost for 4 s. It alone had the next checkpoint, and the others never certified another block.

**Cause.** Only the requester of a block dialed the bulk lane. The live lane works whichever end dials, so the quorum looked connected.

**Fix.** The bulk lane stays open beside the live one. The end that dialed the live connection dials it at its next tick, and the other end after
3 s, so it also survives a later loss of DNS or of an inbound port. That covers blocks, snapshots and resharing, and needs no new message: an
earlier release closes an idle bulk connection after a minute, and this one dials again.

Repeating the shares of certified blocks on the live lane was rejected without building. It repairs only a lag of a few blocks.

**The same mistake.** By reading, a validator that had missed a raised `max_unit_bytes` closed each live connection at the first large unit,
perhaps before the epoch's proof could arrive. It now skips oversized frames, without allocating them, from a peer whose frames name an unknown epoch.

**Tests.** `PeerTransportTest.bulkRequestReachesAPeerThatCannotBeDialed` and `PeerInputTest.oversizedFrameFromAnUnknownEpochIsSkipped` failed without
the fix. The reproduction passes. The simulator has no transport: its bulk lane is up whenever the live one is, which is now true of the product.

**Cost.** One more TLS connection per pair of validators, with a heartbeat each way every 600 ms.
