# Two journals that start together before protocol version 3 can pay a key twice (open)

**Found by** the fixer (a model) of [K2](bug-k2-cancelled-key-pays.md), by reading. A test with the fake cluster shows it.

**Symptom.** Two instances with different journals and one gateway key both become active, and give one key different numbers. By reading, one can
also answer `cancelled` while the other, whose fence is in flight, takes that cancellation for its own and pays the key.

**Cause.** Without tags, the cancellations of two instances are equal, and so are their receipts.

**Attempts.** A random fence length and one key at a time until the first payment leave 1 start in 1,024, if the first keys are equal too.
[Checking a cancellation](bug-failback-cancelled-but-paid.md) with a quorum covers each fence that is in the order by then. One key at a time for
ever would close the double payment, at about 4 keys per second, and was rejected.

**Not tried.** In version 2, a random pattern of expiries and cancellations could identify a fence. Version 1 has no expiries.

**Test.** `SqliteGatewayTest.journalsThatStartTogetherWithoutTagsPayOnce` is expected to fail. Protocol version 3 is not affected.
