# Two sites of a member logged honest replies as malformed

**Found by:** an independent test.

**How it showed:** While both ran, they closed bulk connections to honest peers, and counted malformed frames.

**Cause:** A peer sent its reply on whichever connection it had by then, which could lead to the other site. A large reply to no open request is a violation.

**Fix:** A link drops the replies, also queued ones, to requests that an earlier connection has carried. Tolerating such replies at the receiver was rejected, because a liar could then send them for free.

**Test:** `PeerInputTest.secondProcessWithAPeersKeyGetsNoReplyToTheFirstOnesRequest`.

**Cost:** After a plain reconnection, a request is repeated that could have been answered. Peers of 0.4.0 still send such replies.
