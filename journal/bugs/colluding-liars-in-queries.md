# Four queries tolerated one faulty validator, but not f

**Found by.** The model that fixed the client library, after an independent tester (a model) had noted that most tests have one liar. Each test below failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With two frozen validators, a pruned receipt gave `UNAVAILABLE` after the timeout, and not `PRUNED` | `PRUNED` needs a moment without a young open call. `HedgedCaller` kept asking validators that had failed for good, and their calls overlapped | It asks only those whose answer is still needed | `HedgedCallerTest.reportsPrunedAlthoughTwoValidatorsFailInTurn` |
| Two liars kept a gateway from the only archive with its receipts | Their endless messages held both streams of `RetentionSearch`, for up to 512 parts of 10 s | A stream counts against the limit for 10 s | `GatewayHistoryTest.streamsItsStartFromTheOnlyArchiveAlthoughMessagesNeverEnd` |
| `discover` missed a confirmed number above a gap, which a new instruction would meet as `CONFLICT` | With f liars and f lagging validators in the quorum, one validator has the block. Only its lowest open number was checked | Its highest listed number is checked too | `ColludingLiarsTest.discoversANumberAboveAGapThatOneValidatorOfTheQuorumHas` |
| `discover` timed out with 21 liars that claim an entry and withhold its receipt | The scan waited 2 s for each in turn | It adds a validator after 100 ms without a finished batch | `ColludingLiarsTest.discoversTheStartAlthoughLiarsWithholdTheReceiptsThatTheyClaim` |

**Not affected.** `ColludingLiarsTest.answersEveryQueryCorrectly` passed before the fixes: 3 liars of 10 get no wrong answer from `findReceipt`, `findClient`, the end query or `discover`, with any of five lies.
`GatewayHistoryTest` already had f liars against a stale `GatewayStart`.

**Cost.** A scan over links with a round trip above 100 ms asks several validators for the same receipts.
