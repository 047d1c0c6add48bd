# Liars withheld PRUNED

**Replaced** by [one rule for all queries](../quorum-query.md).

**Found by.** An independent tester (a model) of the first fixes of the client, for two liars and a reader. A developer (a model) found the rest by reading.

**Symptom.** With at most f faulty validators, a client waited instead of reporting that retention had deleted its data.

| Client | Cause | Fix |
|---|---|---|
| Reader | The rule needs 10 s of silence from each liar at once, but a race closes all streams except one after 3.2 s | After f + 1 `PRUNED`, the reader streams from every validator that claims the position |
| Reader | One byte per 10 s counted as delivery, and so did each new attempt | Progress is 8 KiB, and at most 4.5 MiB without a block or 512 KiB of one. Two failed streams after the deadline count as a lack |
| Gateway | Links that never fail fill the pool, so a quorum was never asked. With five frozen or withholding validators of 16 it had no result after a simulated hour | `RetentionSearch` asks all validators over connections of its own, and streams from one that has the receipts |
| Gateway's lookup | Two passes over slow liars took longer than the 300 s for which an answer counted | That time is at least 10 s per validator |
| One-off query | A call that did not end, or staggered failures, used up the 30 s | An open call counts as a silent stream, and failed validators are asked every second |

**Rejected.** Replacing the pool's links while a status shows a missing receipt: one false status would make every idle gateway rotate its links.

**Test.** `EntryReaderTest.reportsAPrunedPositionAlthoughTwoValidatorsWithholdTheirAnswers` and `...OneValidatorSendsItByteByByte`,
`GatewayHistoryTest.reportsAPrunedStartWithFFaultyValidators` and `streamsItsStartFromTheOnlyArchiveBesideValidatorsThatWithholdIt`,
`ErrorTallyTest.concludesPrunedAfterTwoPassesOver21SlowLiars` and `HedgedCallerTest`. All failed without the fixes.

**Second attempt.** An independent tester (a model) of this fix got a false `PRUNED` from a gateway with a downlink of 20 to 70 kB/s, and from a reader at 100 kB/s, while the only
archive was sending. Only a whole message counted as progress, and the search duplicated a link's stream. Now each 8 KiB of a message counts, and the search leaves a validator to its link.
`GatewayHistoryTest.streamsItsStartFromTheOnlyArchiveOverASlowLink` and `EntryReaderTest.readsFromTheOnlyArchiveOverASlowLink` failed without that.

**Cost.** A liar that sends 8 KiB per 10 s cannot be told from a slow archive until its message ends, so it delays `PRUNED` by hours (calculated), but not for ever. Below 2 kB/s, an honest archive still counts as silent.
A false `PRUNED` costs an idle gateway about f + 1 handshakes per
attempt, with a backoff from 10 s to an hour.
