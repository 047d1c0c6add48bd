# Sharing the client API

## Problem

Release 0.1.0 had a fixed limit per key or per member for each resource, and refused whoever came last. Revoked keys could hold
every connection, or their member's whole buffer, so that the member's correct gateways were disconnected. Handshakes and receipt
replay had no limit on CPU time: in every collapse on 64 hosts, replay alone cost 0.1 to 0.3 cores (prototype runs).

## Resources

| Option | Result |
|---|---|
| A fixed quota of 1 / n per member | Not built: one member may own most gateways. With that quota, four validators gave one member 4 x 32 entry streams, the probable reason why 5 of 132 readers timed out. |
| **One capacity, and eviction of the largest holder** | Kept, as `SharedResource`, for all six resources |
| End an evicted call with an error status | Not built: the status waits behind the unread responses and frees nothing. An eviction closes the connection. |
| Unauthenticated connections as one more member | Not built: an outsider could then take half of the connections from a large member. They have a reserve of a fifth, so they can neither evict members nor be locked out by them. |

The search for the largest holder is linear; it runs only at the capacity. Among equal members the requester loses, or they would evict
one another for ever. Among equal keys or addresses, an idle connection loses first.

The first rules for such ties failed when 1,500 gateways on one event loop opened against four validators with 1,024 descriptors, which leave
305 connections and 77 handshakes each. One run per figure, on a busy machine:

| Rule | Gateways without a receipt |
|---|---|
| Refuse a new connection; evict the oldest handshake | 608 after 60 s; 430 after 40 s. Finished gateways kept all 1,220 connections, and 30,000 handshakes were evicted |
| Evict a connection after 3 s without input, and a started handshake after 3 s | 0 after 20 s; at a higher machine load, 1,500 after 20 s and 32 after 40 s |
| 10 s for both | 0 after 35 s. With the client's JVM on one shared core, its event loop lagged by 3 s, and 1,071 remained after 40 s |
| **3 s for connections, 10 s for handshakes** | 0 after 35 s, in two concurrent runs at the higher machine load |

## CPU time

| Option | Result |
|---|---|
| Threads of low priority | Not built: they share locks with the event loops |
| TLS on an event loop of its own | Not built: the channel would have to move between loops, and HTTP/2, the token and the calls would still run on the live one |
| Pace `accept` | Not built: the listen backlog is one queue for all addresses |
| **Hold a new connection's bytes before TLS, and release them in turns** | Kept. One mechanism then covers handshakes, tokens and floods of calls. |

- Turns are charged in thread CPU time. Elapsed time would charge a collection pause to whoever was running.
- A slice grows with the time that it waited for its event loop. Fixed slices would repeat the starvation of one accept per iteration
  ([overload control](overload-control.md)).
- The first pause rule ignored the slice's own duration. In the simulated test, an executor with 1 ms tasks got 13% of a core beside one
  with 50 ms tasks, of a budget of 50%.
- A connection costs about 2.5 ms on hosts, and 3.2 ms in a cold process on a busy machine. So the burst of 2 CPU-seconds admits 600 at once,
  and 1,100 would take 3 s. That suffices because gateways open their standbys slowly: when all 9,000 restarted, two sampled validators had
  189 and 237 connections in the next sample, and the worst window's p99 was 1.5 s (64 hosts, one run).

On 64 hosts with 21 validators frozen and later killed (one run), the budgets were nearly unused: 0.013 to 0.04 cores per validator,
readers included.

## Known weaknesses

- The event loops' time for reading `Submit` requests is not divided among members; only their signature checks are. Nor is the
  time for live receipts. Both slow other members, but starved none on four validators (one run each, one busy machine). Another member's median
  latency was 160 ms alone; 280 ms while one key had 1.4 million malformed envelopes/s refused per validator, and 340 ms with 16 keys and
  2.6 million/s; and 210 ms while one gateway watched its receipts on 60 streams, and got 350,000 receipts/s, per validator. The maximum was 1.4 s.
- Behind one address, as with a load balancer, an outsider's handshakes compete with the members'.
- Refusals on one stream share a response every 20 ms. That gain was not measured.
