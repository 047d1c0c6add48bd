# Liars' block replies exhausted the event loops and the heap

**Found by** an independent tester (a model) with lying validators. Two of seven sent ten replies a second, each with 1.2 million unsigned
records, under an unknown request ID. The p99 was 6 to 32 s, and the heap reached 1 GiB.

**Cause.** One request admitted any number of 16 MiB frames for 60 s. Each was decoded, on an event loop, before its ID was checked, and
records had no bound.

**Fix.** Each request admits one large frame. The transport reads the ID first: it drops a small reply to no request, and closes the connection
for a large one. A block in a reply has at most 4,096 records.

**The same mistake,** by reading: the first part of a large block kept its unverified batch for up to 120 s, and now has its digest checked at
once. A unit of thousands of empty frames cost one exception each, and frames too short for an envelope are now skipped by their length.

A solicited reply is still decoded on an event loop. A liar can make that about 300,000 objects (calculated), once per request, and its backoff
then grows to 16 s.

**Tests.** `PeerInputTest.eachRequestAdmitsOneLargeReply` and `replyToNoRequestIsNotDecoded` failed without the fix. `PeerMessageTest` checks the
bound on records. The reproduction passes, with a p99 of 494 ms.

**Cost.** None known.
