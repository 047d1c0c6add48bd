# A clock that was ahead slowed a busy creator's staged units

**Found by** an independent test. With staging on, a gateway that sent 10.5 MB/s went from a p99 of 0.7 s to 6 s, and had refusals, when its validator's clock jumped 3 s ahead.

**Cause.** A unit with a clock lead differs from its staged payload, which each peer then hashes again. That was charged to the sender's budget of 8 MB/s, beyond which the creator's own header was dropped and its unit fetched.

**Fix.** The creator's first header for a slot is not charged. It costs as much as the payload's arrival did.

**Test.** `StagedPayloadsTest.busyCreatorWhoseClockIsAheadNeedsNoFetch`.
