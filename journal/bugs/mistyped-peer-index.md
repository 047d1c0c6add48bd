# A mistyped index in `peer_addresses` was ignored silently

**Found by:** a model that compared the tests with those of release 0.1.0, where an index of n or more was an unknown key.

**How it showed:** By reading: with `peer_addresses.22` for `peer_addresses.2`, the validator dials member 2's announced address.

**Cause:** Since members can be added, every index below 4,096 can become valid.

**Fix:** None that refuses it. The start logs a warning with the index and the members' indexes. A refusal cannot be right: the
configuration is read once, and a change that adds a member needs that member's address before it has completed. The same file is
therefore a mistake in one future and necessary in another. Refusing only indexes far above the newest would stop configurations that
the previous release documents. The mistake gives no wrong answer, because each peer is authenticated by its key.

**Test:** `ValidatorProcessTest.namesAPeerAddressWhoseIndexIsNoMember`, which fails without the warning.

**Cost:** None.
