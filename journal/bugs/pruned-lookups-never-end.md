# Lookups of many pruned receipts did not end

**Replaced** by [one rule for all queries](../quorum-query.md).

**Found by.** An independent tester (a model) of the clients, with a durable gateway that restarted after pruning.

**Symptom.** With four validators, 279 pruned repeats took 70 s, and 249 over 150 s beside a frozen validator. In simulated time with 16 validators, 2,000 did not end within the test's limit.

**Cause.** `PRUNED` needs an answer from each validator, which takes 0.5 s. `ReceiptLookups` asked one validator at a time, for all numbers in rounds of 16, so the first answers expired before a quorum had answered. A frozen
validator took 5 s per round. And when a wrong start had skipped pruned numbers, only a sample of 16 was looked up at a time.

**Fix.** `PrunedLookups` asks the validators in parallel, for the lowest 512 numbers. A round that times out at a validator that has been silent for 10 s counts for its whole pass. A validator's failures do not count
while it delivers receipts. A pruned sample starts the other lookups, as a found one does.

**Failed attempt.** With only that, five liars that deny each number after 4.9 s stopped all progress at 300 s: an expired answer broke the quorum, which restarted the wait for the liars. The answers of a quorum no longer expire.

**Test.** `GatewayHistoryTest.reportsThousandsOfPrunedRepeats`, `reportsThousandsOfPrunedNumbersThatItsStartSkips` and `findsThousandsOfRepeatsInTheOnlyArchive`. In simulated time, about 30 numbers end per second, 26 beside f frozen validators, and 3 beside slow liars.
The tester's script took 14 s for 223 keys, and 45 s for 222 beside a frozen validator, together with the durable gateway's own search for retained receipts. In its second script, 4,000 repeats of a plain gateway ended in 219 s on a busy machine; before, none had in 900 s.

**Cost.** One more connection to every validator while such lookups last, and two for a false `PRUNED` that is not refuted within 1 s.
