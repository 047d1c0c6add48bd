# The TypeScript client gains failover, credit and sealing

## Problem

The client used one validator and one envelope at a time, and left retries, cursors and epochs to the application. It could neither seal nor read an inbox. It is also
the test of the manual: a bank that writes its own client has only those pages. So sealing was written from the design, and credit from `docs/flow-control.md`, without reading the Java routing.

All times below are from a shared machine with a load average of 30 to 95, and vary by a factor of two. Real runs had four validators on two cores.

## Exactly once

| Option | Verdict |
|---|---|
| The Java `GatewayStart`: the application saves numbers, payloads and the last ordinal | A saved ordinal above an unprocessed receipt needs lookups by number, with f + 1 denials, to avoid a wrong `revoked` |
| One opaque record per instruction, with its number, its request digest and the gateway's next ordinal at that time | Chosen. The receipt stream starts at the lowest saved ordinal, so it decides every record, and the application saves no cursor |

A start without records streams from the ordinal that a quorum has proven, and skips the numbers that f + 1 of that quorum report as final. Every entry below that ordinal is
known to f + 1 honest validators of the quorum, and every later one is in the stream. So the gateway needs no lookups, and new instructions fill the gaps without cancellations.

Wrong guess: that an epoch can lower `max_payload_bytes` or `max_envelope_bytes`, as the table of parameters implied; only the page on reconfiguration said otherwise. The first version split or cancelled signed envelopes. A real cluster refused the proposal, and that code was deleted.

## Credit

The page sufficed for a first version that passed all fault cases of the fake cluster. Four additions followed.

| Case | As the page said | Addition | After |
|---|---|---|---|
| One gateway offers 1,500/s of 8 KB to real validators with 64 KiB units | 160/s final: one grant per link and 250 ms | The request that uses a grant asks again while 16 KiB wait | 435/s; p99 1.3 s in both |
| After a pause, every honest link is avoided, and the remaining one grants four instructions per second | Each of its grants counted as progress, so the others stayed unused | Use avoided links once an instruction is 500 ms old | Under 1.5 s |
| Overload; three of ten fake validators censor and state standing credit; 200/s offered | Nothing refused; 2.4 to 8.8 s in every window | Ignore a link whose envelope a later one has overtaken | 1.1 s until their avoidance ended, then 9.1 s and no goodput |
| The same | | An overtaken link gets one instruction, and an untried one 16 KiB, until it delivers | 100/s; 3.8 s at the onset, then 1.1 s, with single instructions at 3.2 s |

"Any wait extends an overload" would refuse throughout a pause that follows one, so an extension needs one current claim.

With real validators and 500/s, freezing the own validator gave a worst p99 of 1.0 s per 2 s. A pause of 8 s refused nothing, and instructions from its end on had a p99 of 0.8 s.
Those two runs preceded the four additions.

The page then adopted most of these, and added rules that the client follows too. Three differences remain. The latency is measured from an envelope's first copy, because otherwise a timeout below the true latency
never grows. New instructions, but not resends, may use an avoided link after 500 ms. And the client returns to its own validator when its avoidance, which doubles, has ended.

At 1,000/s of 8 KB, alternating twice, the revised rules kept about 400/s and cut the settled p99 from 1.3 to 0.9 s. Their tests found two more defects. A near censor answered the status call first, was then the only
ready link, and took nine copies of one envelope. And at a start, the first two links could both be liars that claim an overload; the gateway now waits for its warm links, for up to 2 s.

Removing single checks from the code showed that rule 4 had no test. Its new test then failed: the distrust began only once nothing could be sent, so every link first took one request on its old credit.

## Readers

The Java reader races streams. This one only switches, with one rule for the order and for inboxes: time counts against the source while a polled head is ahead and the buffer has room, and
delivered block time, divided by 1.25, counts for it. That covers a silent, a trickling and a merely slow source. The threshold doubles with each switch, so a block that is slow everywhere still arrives.
The next source is random, because liars can be the nearest. The cost is a lag of 0.8 s for one liar, and 2.4 s for two in a row, plus the poll interval.

## Speed

| Change, each added to the one above | Before | After |
|---|---|---|
| Pairings in mcl instead of noble. Noble still hashes to the curve, for 6 ms, because mcl's domain tag is fixed | 52 to 57 ms per checkpoint, more than the block interval | About 17 ms under the same load |
| Node's Ed25519 instead of noble's | 1.4 ms per envelope | Not measured alone |
| Digests as strings, copied into pooled buffers | 2.5 µs per hash; 125 µs per instruction; 86 µs per sealed inbox entry | 1.4; 97; 48 |
| A Merkle path stops where it joins the previous one | 97 µs per instruction | 76 |
| An HTTP/2 window of 8 MiB instead of 64 KiB. No test on one machine had shown the gap | 766 and 733 entries/s behind a proxy with a round trip of 100 ms | 18,000 and 22,100 |

Not adopted: a parsed public key in noble gained nothing (53 ms). Precomputed lines in mcl gave 9.8 instead of 11.6 ms, but must be freed by hand. A scratch buffer for hash inputs gained nothing.

## HPKE library

`@hpke/core` takes the ephemeral key's input as a parameter, and uses Node's Web Crypto. Its documentation reserves that parameter for tests, so RFC 9180's vector and the shared sealing vector guard every upgrade.
The package `hpke` needed 4.1 ms instead of 4.8 for a derived key and a seal, but takes no ephemeral key.

A key block of two parties costs 5.4 ms to open, against under 1 ms in Java. Node 20's import of each ephemeral key is 39% of that. So one event loop checks 230 per second, and
9,000 senders take 39 s after a start. Worker threads would divide that by the cores, and were not built. HPKE written directly on `node:crypto` would be faster, but would be our own cryptography.
