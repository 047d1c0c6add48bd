# No connection was established over a link with a round trip of 4.4 s

**Found by** a reviewer (a model) of the [fix for slow links](bug-slow-link-never-signs.md), on real processes. A validator that restarted behind 2.2 s each way
connected and disconnected every 10 s, and never signed. When the quorum needed it, ordering stopped. That fix's tests ran without the real transport.

| Cause | Fix |
|---|---|
| The acceptor's silence timeout of 3 s began with its `Hello`, and the dialer sends nothing until that arrives | The first timeout is longer by the duration of the handshake, which took at least a round trip |
| By reading: the dialer had 10 s for three round trips | It has 10 s for each |
| By reading: a TCP connect ended after 1.8 s. A TCP proxy hides that, because it accepts at once | After four failures, the higher index waits 10 s. The lower one keeps 1.8 s, which avoids the kernel's backoff after a partition |

`/readyz` blamed only the disk for a validator that had stopped signing. It now names the peer connections too.

**Test.** `PeerTransportTest.connectsOverALinkWithARoundTripOfOverFiveSeconds` failed without the fix. It covers the first two rows. Delaying a SYN needs privileges, so the
third has no test in the project.

**Cost.** If only the higher index can dial, it reconnects up to 4 s after a long partition ends, and spends 10 s on each unreachable address.
