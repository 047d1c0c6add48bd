# A flipped bit in a pending key of release 0.3.0 paid twice

**Found by** an independent tester (a model), on real processes. One bit of `idempotency_key` was flipped in a pending row of a 0.3.0 journal. The migration gave the
row's receipt to the damaged key, and the retry of the real key was paid again.

**Cause.** That format stores a pending key once, without an index or a checksum. An outcome's key is also in its index, and a payload has a digest.

| Option | Judgement |
|---|---|
| Read the key's tag from the order again | The first idea. It needs a replay below the journal's ordinal, which may be pruned. It also misses the usual case: the old gateway accepts keys after the activation, and their tags are never ordered |
| Drop the rows without a final tag | Their callers got 202 |
| Refuse every new key with the payload of a converted row | An application with equal payloads could pay nothing for a week |
| **Refuse it only if the keys differ in one bit, and no replayed tag has confirmed the row** | Covers paid and unpaid rows without the network |

The gateway cannot know whether such a request is a retry, so it answers 422 and names the other key. Equal payloads under counters as keys can be refused without any damage, for
a few keys per pending row. A change of several bits is not detected; a key that is no longer ASCII counts as a lost row.

Looking up all 252 neighbours of a UUID would multiply the cost of every payment. Two keys that differ in one character agree in all even or in all odd positions, so each key is
listed under both patterns, and a request needs two lookups.

Writing the fix showed a second path. If the replay finds the real key's tag and payment, the damaged row stayed pending, and was signed again. It now gets 410.

**Tests.** `UpgradeTest.retryOfAPendingKeyWithAFlippedBitIsRefused`, and three cases in `EarlierEntriesTest`.

**Amended** by [a later review](../gateway-and-reader-review.md#counters-as-keys): a repeated `PUT` now confirms a key, and ends the refusal of its neighbours.
