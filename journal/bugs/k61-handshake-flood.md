# K61: a flood from many addresses evicted peers' handshakes

**Found by** a reviewer (a model), as the remainder of [K28](k28-handshakes.md).

**Cause.** With one connection per address, the evicted one was simply the oldest, so a flood at both ends kept a lost link down.

**Fix.** `ConnectionLimiter` remembers two addresses per peer: the one last dialed, and the source of its last authenticated connection. Two connections from such an address, one per lane, do not count
in the choice of the evicted one. Preferring those addresses without a limit was rejected, because a liar could then fill all slots and lock out a peer with a new address.

**Test.** `PeerInputTest.floodFromManyAddressesEvictsNoHandshakeOfAKnownPeer` failed without the fix.

**Limit.** A peer whose source address differs from its listed one is unprotected until its first connection after this validator's start. Behind a proxy that hides source addresses, all connections look alike.

`PeerInputTest.floodThroughAProxyEvictsNoHandshakeOfAKnownPeer` is an expected failure. A fix needs a credential in the dialer's first packet, which a flooder on the path must not be able to replay. That was not built.

## Two attempts behind a proxy, not kept

**Evict a random handshake instead of the oldest.** In a model with 160 slots and handshakes of 300 ms, this share of the honest ones completed:

| Flood, in connections per second | Oldest | Random |
|---|---|---|
| 400 | 100% | 48% |
| 1,000 | 0 | 15% |
| 2,000 | 0 | 2% |
| 5,000 | 0 | 0.005% |

So it would harm the floods that are survived now, and one host can send the last rate.

**Exempt a connection once TLS has authenticated it** would pass the expected failure, which pauses between the TLS handshake and its `Hello`. By reading, a real dialer sends both together, so it would gain nothing, and was not built.
The installation guide already requires peer connections without a proxy.
