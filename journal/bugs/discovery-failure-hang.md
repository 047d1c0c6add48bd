# A failed discovery left the gateway in `recovering` for ever

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** After a start, takeover or reconnection during an outage of over 60 s. With a key that was not enrolled, the process
never exited (`rejected-key-no-exit`).

**Cause.** The failure was read only together with the receipts, which need a history. Likewise, a `Gateway` that closed itself was noticed
only through an open submission.

**Fix.** `UNAVAILABLE` is logged, shown in `/readyz` and retried within the session, which keeps answering known keys. Any other failure
ends the service. The session also watches the `Gateway`'s termination.

**Test.** `DurableGatewayContract.discoveryIsRepeatedAfterItsTimeout`, `keyThatIsNotEnrolledFailsTheStart` and
`StaleJournalContract.staleJournalStopsIfItsMissingReceiptsArePruned` failed without the fixes. Both reproductions pass.

**Cost.** None.
