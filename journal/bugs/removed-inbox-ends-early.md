# A removed member's reader got `REVOKED` before the end of its inbox

**Found by.** An independent tester (a model), by reading the access check against retention.

**How it showed.** Two of four validators had pruned the blocks of the removal, and two still had them. The Java and the TypeScript reader of the removed member
read 0 of its 120 entries and ended with `REVOKED`, which is the documented end of that inbox. The senders had final receipts.

**Cause.** `REVOKED` from f + 1 validators is conclusive, and honest ones could bring it about too early in four ways. Only the first was seen on real processes.

| Way | Fix | Test |
|---|---|---|
| The revocation's position tells a removal from a key that the member revoked itself. A validator that had pruned the revocation took the key for the latter | It answers `PRUNED` if the removal is pruned too | `InboxStreamTest.reportsTheDeletedInboxOfARemovedMemberAsPruned`, and the promise check's part `inboxes` |
| The same between the revocation's checkpoint and its index entry, because the status lags behind the registry | A miss counts only if the blocks after the removal were stored before and after the lookup | `InboxStreamTest.doesNotEndTheInboxOfARemovedMemberBeforeTheRevocationIsIndexed` |
| `ReadInbox` ended with an error after the last chunk. By its source, grpc-js then discards the unread messages. By reading, a Java reader counted the error of a later range while an earlier one was incomplete | A call that has sent a chunk ends with OK, like `WatchReceipts`. The next call gets `REVOKED` | `InboxStreamTest.letsARemovedMemberFinishItsInbox…`, which asserted the error and now asserts both calls |
| The TypeScript reader fetched the key directory only when the application took a block. By then `REVOKED` had closed its links | It fetches the directory before it buffers a block | "returns a removed member's buffered entries before REVOKED…" in `readers.test.ts` |

Each test failed without its fix. The simulator's inbox reader calls `InboxLookup` and not the access check, so no seed could find this.

**Rejected.** Ignoring a stream's `REVOKED` in the client while a head proves more entries would have to be written in every client, and does not help when the polls get the same answer.

**Cost.** If at most f validators still have the removal, a reader that has finished gets no conclusive `REVOKED`, and reports the others' `PRUNED` instead (by reading).
A validator that has pruned the removal also answers `PRUNED` to a stolen key, to which it serves nothing.
