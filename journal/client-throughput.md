# One gateway's rate

## Problem

At 200,000/s on 8-core hosts the cluster finalized 189,000/s. All 629,884 refusals belonged to member 0, whose heaviest
gateway offers about 20,600/s; every other member had a p99 under 800 ms. That gateway's log showed it avoiding a healthy
validator about once a second, always from the same event loop. The loop signed every envelope, verified every Merkle
path and also served an eighth of the site's other gateways.

## Method

`./nauset-lab run` with 4 validators, one gateway, no emulated network, 300-byte payloads and one signature per
instruction, on 8 cores that other jobs also used at times. Thread shares are from `top -H` over 10 s. Each row is one run.

| Client | Offered/s | Finalized/s | Client cores | Event loop | Event loop per instruction |
|---|---|---|---|---|---|
| Everything on the event loop | 40,000 | 25,478 | 1.01 | | At most 40 µs |
| Signatures on 4 workers, all cores busy with other jobs | 40,000 | 17,516 | 1.05 | | |
| The same, quieter machine | 40,000 | 39,916 | 1.62 | | |
| The same | 40,000 | 40,014 | 1.54 | 58% | 15 µs |
| Merkle paths on the workers too | 60,000 | 41,324 | 1.27 | 33% | 9 µs |

So the suspicion was right, but signing is only about half of the work: 15 µs on the workers. After it had moved, a
profile put 30% of the loop's samples in Merkle paths. In the last run the gateway was at its 32,768 instructions in
flight with a median latency of 761 ms and idle threads, so the four validators set that rate, and the client's own
maximum was not reached. The 40,000/s runs refused 2 to 4% in their first seconds, while the JVMs still compiled.

## Design

- The hash chain does not cover signatures. The loop computes the links, and workers sign 24 envelopes per task. Results
  are queued in creation order, which an ordered gateway needs.
- Fewer than 24 envelopes, or 32 receipts, stay on the loop, so a light gateway pays for no hand-off.
- The search for late envelopes can visit the whole backlog. Above 1,024 envelopes it runs at most every 25 ms. This was
  found by reading and measured only with the Merkle paths.

Not built: signing only the last envelope of a run. It is cheaper still, but it is what `max_envelope_instructions`
does, and the target asks for one signature per instruction.

## Unread messages

gRPC keeps the unread messages of a call that the server or the network has ended until the application requests them.
Shutting the channel down releases nothing, because the stream has already left the transport. A reader of 6 MiB of
blocks, whose validator crashed after the first block and which was then closed, pinned 7 MiB of the pooled allocator's
direct memory; 20 such readers pinned 135 MiB. `ValidatorConnection.close` now requests and discards everything, for
gateways too, and the same 20 readers pin 0 MiB. `ValidatorConnectionTest` checks that such a call ends.
