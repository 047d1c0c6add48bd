# A gateway with many large pending payloads never became active on a slow journal

**Found by.** An independent tester (a model), by reading, and then shown on real processes.

**How it showed.** With 64 MiB of pending payloads and 40 Mbit/s to PostgreSQL, an active instance and its standby took the journal from each other
for as long as they were watched, 100 s. At 100 Mbit/s they recovered.

**Cause.** A session's start renumbers every pending row, and wrote each with its payload. That step took 13 s. After 10 s the standby took the journal,
which rolled the step back. Without a standby, by reading, a step above 10 s counts as a suspension, so the instance opens another session and renumbers again.

**Fix.** Renumbering updates only the number and the checksum, and nothing if the number stays. In the same run, the session then started in 0.7 s.
A burst of new keys could make a step as long, so one step now takes at most 4 MiB of payloads; that case was not shown on processes.

| Option | Why not |
|---|---|
| Longer timeouts | They move the limit, and delay every real takeover |
| Publish the height during a step | It would not end the false suspension, and a holder that only writes would never be replaced |

**Test.** `SqlJournalTest.renumberingWritesNoPayload` took 64 round trips without the fix, and `SqliteGatewayTest.burstOfLargePayloadsIsSplitIntoTransactionsOfFourMebibytes`
fewer than four transactions.

**Left.** A `DELETE` writes its row's payload again, so thousands of them at once for large payloads can still make one long step. Taking this journal took 32 s, because
the driver reads `bytea` as hexadecimal text; no timeout applies there.
