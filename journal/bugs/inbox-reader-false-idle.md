# Readers confused an idle stream with an outage, in both directions

**Found by** independent tests, except the last row, which was known from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `InboxReader.getLastError()` was null for up to 8 s while a payment waited for the key directory | Only a failed fetch counted | A timeout with a block in the opening queue is `UNAVAILABLE` | `InboxReaderTest.doesNotReportAnIdleInboxWhileABlockWaitsForTheKeyDirectory` |
| A TypeScript reader timed out without an error | Only failed calls counted | A timeout always has a cause unless recent heads show no missing entry | `readers.test.ts` |
| A TypeScript reader that caught up blocked the process's timers for over 20 s | It verified all received blocks in one turn of the event loop | It yields after each block | `readers.test.ts` |
| One frozen or lying source stopped an idle inbox's watermarks in the HTTP reader, for 75 s or for good | Being current required the source's own status | Any validator's reply suffices, with advancing heads that show no missing entry. The next entry replaces the source as before | `EntryReaderTest.reportsAnIdleClusterAlthoughItsSourceFailsEveryStatus` |
| With an idle interval of 2.5 s, an observer's readers answered 503 | The newest block had to be under 5 s old, but is certified up to four rounds after its time | The limit is 3 s plus four observed block intervals, from 5 to 13 s | `BlockAgeLimitTest` |
| A removed member's reader got no `REVOKED` if at most f validators retained the removal | The end needed f + 1 claims | The epoch proof and a verified head at its height prove the end | `InboxReaderTest.endsTheInboxOfARemovedMemberAtItsLastHead`, `readers.test.ts` |

**Rejected.** A constant limit of 13 s for observers, which would report one that is 12 s behind as idle under the default settings.

**Cost.** None measured. If every validator has pruned a removal, the end of that inbox cannot be proven, and the reader reports their `PRUNED` in its last error.
