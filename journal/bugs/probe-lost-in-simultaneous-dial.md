# A transport test sent a message once over a connection that was being replaced

**Found by** CI on a busy machine: `PeerTransportTest.connectsAnAddedMemberAndRefusesARemovedOne` timed out in
`TransportCluster.waitUntilLinked`. Loops of the class on a loaded machine reproduced it.

**Cause.** Both ends dialed. The higher index's connection was established first and carried the first probes. The lower
index's connection, which both ends prefer, then replaced it, and the last probe was lost with it. The test was wrong: the
transport may lose messages, and reports the next connection through `handlePeerConnected`, on which the core repeats them.

**Fix.** The helper repeats its last probe once for each connection that the sender's transport reports, and never
otherwise, so an unreported loss still fails. `simultaneousDialsSettleOnOneConnectionPerPair` also sends once. Its 4 s
without a new connection could pass before the first handshake ended; they now count only while all links are up.

**A defect of the product, found by reading the code for such a loss.** A closed connection's channel stays active until its
event loop runs the close. A write that completed in that interval took the next frames from the link's queue, including
frames sent after `handlePeerConnected` for the successor. No later report followed, so the core had to wait for a periodic
status or a timeout. It was not observed in a cluster. The queue now gives no frame to a closed connection.

**Tests.** `PeerTransportTest.exchangesMessagesWhileASimultaneousDialReplacesTheConnection` delays the preferred dial; with the old
helper it failed in 2 of 3 runs. `PeerInputTest.reportsEveryReplacementOfAConnection` covers the report without timing.
`FramingTest.replacedConnectionLeavesLaterFramesToItsSuccessor` covers the writer.

**Cost.** One volatile read per frame.
