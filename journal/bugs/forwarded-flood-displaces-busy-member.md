# A flood of forwarded envelopes took the proxies from a busy member

**Found by:** the author of forwarding (a model), in the simulator. It was a known issue of release 0.4.0.

**How it showed:** Beside three such liars among ten validators, a busy member had 6 to 9 s.

**Cause:** A proxy divided its spare uplink equally among all senders, and did not check that they kept to their allowances or needed them.

**Fix:** Only a peer that broadcasts more than the mean gets an allowance, and one that exceeds it gets nothing until it stops. A liar that passes both checks
is a busy member, and gets that share.

**Test:** `ForwardingTest.forwardedFloodDelaysNoBusyMember`, which was an expected failure, and `ProxyQueueTest.senderAboveItsAllowanceGetsNoSignatureCheck`.

**Cost:** One rate meter per peer.
