# A paused validator did not dial for up to 32 s

**Found by** an independent test of the [fix for promotions](promotion-beside-failed-hsm.md), which caused it. A validator that its peers could not dial was paused for 8 s while another was down.
Ordering resumed after 18 to 29 s, against 0.7 s before.

**Cause.** A validator that had stopped signing yielded its connections, and a status older than 5 s counts as such. So does a lag, which only a connection can end. The delay was fixed when the connection closed.

**Fix.** It yields at once only if its disk is full, or an own unit waits for its key or its sync. A yielding link checks the policy again at least every second.

**Test.** `PeerTransportTest.yieldingEndsWithItsCause`.

**Cost.** A first site whose consensus thread hangs with no unit pending does not yield, as in release 0.4.0.
