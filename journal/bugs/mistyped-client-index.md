# A mistyped index in a client's `validator_addresses` was ignored silently

**Found by.** A model that compared the tests with those of release 0.1.0, where an index of n or more was an error.

**Symptom.** With `validator_addresses.22` for `validator_addresses.2`, the client dials member 2's announced address. `preferred_validators` has the same gap.

**Cause.** Since members can be added, every index below 4,096 can become valid.

**Failed attempt.** The first change only logged a warning, because the file alone cannot decide it: a client without an epoch file starts from the genesis, and may reach the cluster only through an added member.

**Fix.** The cluster can decide it. Changes assign consecutive indexes, so a file may list the next ones in advance, with the warning. For any other unknown index, `ClientContext.open(config)` runs the end query,
which reveals the current epoch whatever f validators say, and throws `ConfigException` if the index is unassigned there too.

**Limits.** The index gets only the warning if that query fails (no quorum, or a key that is not enrolled), and in the `open` methods without a `ClientConfig`, which have no key. A mistake that hits the next index cannot be
told from a listing in advance. No answer can be wrong, because each validator is authenticated by its key.

**Test.** `ConfiguredIndexTest`; `ClientIndexWarningTest` for the warning.

**Cost.** Such a start takes one end query, up to 10 s, until the epoch file has the member. A file that lists a future member, but not the future members below it, is refused until the change has completed.
