# K62: no validator signs while round trips exceed one minute

**Open.** [Found by](../review-acknowledged-parents.md) a reviewer (a model). After 2 s without signing, a validator needs replies from q - 1 peers, and may rely on them for at most 60 s, because a
second instance with its keys waits only that long.

**What a fix needs.** The [extension](slow-link-never-signs.md) would have to grow without a limit. Its field has 16 bits, so that changes a peer message, and a recovery after such a period would wait twice as long as the
extension. It would not help real processes by itself: the transport abandons a handshake after 10 s, so no connection exists at such round trips. Neither change was built.

**Tests.** `SlowLinkTest.orderingContinuesWithRoundTripsBelowOneMinute` passes at 50 s, and `orderingContinuesWithRoundTripsAboveOneMinute` is an expected failure at 70 s.

## An attempt, not kept

With a 32-bit extension and a limit of 10 minutes, the simulated cluster ordered at round trips of 70 s and of 200 s. So the core has no other obstacle. It was not kept:

- `CLAIM_REQUEST` has the same field, and release 0.4.0 must parse it. Its peers would grant at most 65 s, and could not say so.
- A failed first site's last request could then delay a promotion by 20 minutes, instead of 2.
- Real processes would gain nothing. Their handshake's timeout of 10 s also bounds how long an outsider holds a slot.
