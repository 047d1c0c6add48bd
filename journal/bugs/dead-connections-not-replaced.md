# A gateway with a link to every validator never replaced dead connections

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** After its connections stopped forwarding without a reset, receipts took 14 to 18 s, and load was refused.

**Cause.** A replacement only dialed a validator without a link, and a status timeout kept the link.

**Fix.** If all validators have a link, the gateway reconnects to the one whose status is most overdue, home included. A link
whose status call times out is closed.

**Test.** `SilentLinkTest.replacesDeadConnectionsToAllValidators` and `replacesTheDeadHomeConnectionOfAnIdleGateway`; both failed
without the fix.

**Cost.** Further connection attempts to frozen validators.
