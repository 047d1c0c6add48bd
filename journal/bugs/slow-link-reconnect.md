# No connection was established over a link with a round trip of 4.4 s

**Found by** a reviewer (a model) of the [fix for slow links](slow-link-never-signs.md), on real processes. A validator that restarted behind 2.2 s each way
connected and disconnected every 10 s, and never signed. When the quorum needed it, ordering stopped. That fix's tests ran without the real transport.

| Cause | Fix |
|---|---|
| The acceptor's silence timeout of 3 s began with its `Hello`, and the dialer sends nothing until that arrives | The first timeout is longer by the duration of the handshake, which took at least a round trip |
| By reading: the dialer had 10 s for three round trips | It has 10 s for each |
| By reading: a TCP connect ended after 1.8 s. A TCP proxy hides that, because it accepts at once | After four failures, the higher index waits 10 s. The lower one keeps 1.8 s, which avoids the kernel's backoff after a partition |
| With those fixes and delayed packets, connections were reset after about 13 s. TCP sends one window per round trip, so the silence between two exceeded 3 s. A proxy hides that too | The silence timeout is at least three of the kernel's round trips, up to 30 s |

`/readyz` blamed only the disk for a validator that had stopped signing. It now names the peer connections too.

The reviewer also saw a pause of 50 s behind a rate limit. In one run with inbound links of 30 kB/s under a load of 100 kB/s, ordering paused for 12.5 s once the quorum needed that
validator. Its links delivered at their limit throughout, and no connection closed. So the pause is the transfer of its lag, and nothing was changed for it.

**Test.** `PeerTransportTest.connectsOverALinkWithARoundTripOfOverFiveSeconds` failed without the fix. It covers the first two rows. Delaying packets needs privileges, so the
project tests only the fourth row's formula. A script ran one validator of four in a network namespace behind delaying TUN devices, and then stopped another. With round trips
of 2.2 s and 4.4 s, three more blocks followed. With 7 s it connected and signed, but only one block followed in 100 s. One run each.

**Cost.** If only the higher index can dial, it reconnects up to 4 s after a long partition ends, and spends 10 s on each unreachable address. A dead connection with a round trip of over 1 s is replaced later.
