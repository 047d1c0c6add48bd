# A final payment was reported as REVOKED

**Found by.** An independent tester (a model) of the client library.

**Symptom.** A resumed number whose receipt was below `nextOrdinal` got the revocation's receipt.

**Cause.** The revocation decided every open instruction, although the stream had not covered the earlier ordinals. A `close`
during the listener's call led there, by failing the future of a delivered receipt.

**Fix.** After the revocation, each number that may precede the stream is looked up. `REVOKED` needs `NOT_FOUND` from f + 1
validators that have first reported an entry count beyond the revocation. An instruction leaves the table before the listener
runs. A late resumed number is looked up after 2 s, not 20 s, and one such find queues all the others. `ClusterClient.findReceipt`
and the other queries had the same weakness, since f liars and one lagging validator made a `NOT_FOUND`; they now need a quorum.

**Test.** `GatewayHistoryTest.reportsAnAcknowledgedPaymentAsFinalAfterTheRevocation`, `findsAllAcknowledgedPaymentsAfterTheFirst`
and `completesTheOutcomeOfAReceiptThatTheListenerHasAtTheClose`; all failed without the fix.

**Cost.** After a revocation, supplied and resumed numbers wait for lookups at f + 1 validators, one after another. A query for
something absent needs a quorum, and is otherwise `UNAVAILABLE`.
