# A removed member's inbox ended without its last watermark

**Found by:** an independent test.

**How it showed:** The HTTP reader answered 503 at the end, which tells a consumer to repeat. It could not close its last cycle.

**Cause:** The end was only an error, `REVOKED`, which carries no watermark and is also the answer to a revoked key. The Kafka task dropped the last watermark likewise.

**Fix:** `InboxReader.isComplete` reports a verified final end. The HTTP reader then serves pages with that watermark and `is_complete`. The Kafka task writes the watermark before it fails. Also, a stream that finds its key's 32 connections in use now gives 429 instead of 503. That limit stays, because a validator must bound what one key holds, and any bound is reached by enough instances.

**Test:** `ReaderServiceTest.inboxOfARemovedMemberEndsWithItsLastWatermark`, `RecordSourceTest.lastWatermarkPrecedesTheFailure` and `FeedPoolTest.streamWhoseKeyHasNoFreeConnectionIsReportedAsBusy`.

**Cost:** None.

**A hole in this fix,** found by an independent test: near validators refused the stream before their status had been verified, and the refusal closed that connection. So the end was never proved, and five of six Kafka tasks
failed without the last watermark. A stream's `REVOKED` now counts only after a further status on the same connection, which costs one round trip.
`InboxReaderTest.provesTheEndOfARemovedMembersInboxAlthoughTheRefusalsPrecedeTheHeads` covers it.
The TypeScript reader had the same race, and has the same fix. Its test is "learns a removed member's last head…" in `readers.test.ts`.
