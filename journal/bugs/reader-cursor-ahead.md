# A cursor beyond the end skipped payments

**Found by** an independent test.

**How it showed.** With cursor 5 and an empty inbox, as after a new ceremony, the HTTP reader returned empty pages with watermarks past five payments, and then ordinal 5. Kafka's `nauset.from` and both tail commands waited likewise.

**Cause.** A reader counted as current at any position at or above the newest end, and a page did not say to which sequence its cursor belongs.

**Fix.** There are two rules, because neither suffices.

- A reader has a watermark, and is idle, only exactly at a verified end. If its first position is above the first end that it sees, `StartCheck` obtains a height that a quorum confirms as current. An end below the
  position at that height closes the reader with `NOT_FOUND`. The HTTP reader answers 409 then, but only to requests that precede the check, since the stream may have grown for a later one. A cursor that a shared stream does not
  reach within a second gets a stream of its own. The TypeScript readers have the same rule.
- That cannot catch a foreign cursor below the end, or one that the stream reaches during the check, which takes about a second. So each page names its `stream`, which a request can state as a precondition. The payment examples store it.

**Rejected.** Refusing at the first verified end, which may be a lagging validator's. Answering 503 until the stream arrives, after which the consumer skips just as before. A required `stream` parameter, which would stop every existing consumer.

**Also settled.** An entry may be dated at its deadline, and at the watermark. A timeout therefore needs a watermark past the deadline; a cycle with an exclusive end only needs to reach it. One page said "reached" for both.

**Tests.** `EntryReaderTest.refusesAPositionBeyondTheEndForGood` and `acceptsAPositionBeyondTheEndOfALaggingValidator`, `ReaderServiceTest.refusesACursorOfAnotherStreamOrBeyondTheEnd`,
`FeedPoolTest.endThatAnEarlierStreamHasFoundDoesNotRefuseALaterRequest`, `readers.test.ts`, `checks/reader/kafka_exactly_once.py` and `checks/reader/payment_examples.py`.

**Cost.** A reader can no longer wait for a position beyond the end. Through an observer no end can be confirmed, so such a reader reports `UNAVAILABLE` with the cause, and continues if the stream reaches it.
