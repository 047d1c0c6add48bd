# A mistyped index in a client's `validator_addresses` was ignored silently

**Found by.** A model that compared the tests with those of release 0.1.0, where an index of n or more was an error.

**Symptom.** By reading: with `validator_addresses.22` for `validator_addresses.2`, the client dials member 2's announced address. `preferred_validators` has the same gap.

**Cause.** Since members can be added, every index below 4,096 can become valid.

**Fix.** None that refuses it, for the reason of [the validator's case](bug-mistyped-peer-index.md). A client also starts from the genesis if it has no epoch file, and may reach the
cluster only through the address of an added member. The same file is therefore wrong for one cluster and necessary for another, and the client cannot know which before it has connected. `ClientContext`
logs a warning with the index and the members. No answer can be wrong, because each validator is authenticated by its key.

**Test.** `ClientIndexWarningTest`, which expects the two warnings.

**Cost.** A client that has yet to learn of an added member warns too.
