# A validator that is always late kept an envelope for ever

**Found by** simulation seed 105882 at `728e74ea`, one of 20,000, as `progress_outcomes`.

**Wrong guess.** An ordered envelope of a replaced session, or a leak in the queue's accounting. The envelope had no session, and was queued again about five times a second.

**Cause.** The seed has `gc_depth` 2, and validator 0's units reach its peers over two rounds late, so none is ever ordered. An earlier fix ended the envelopes that no block could make
final. This one could still become final, but no other validator had made it final. Its share of the queue and of the credit stayed in use.

| Option | Judgement |
|---|---|
| Exempt such validators in the checker | An earlier version did, and it hid the first half of this bug |
| Count the attempts of each envelope | State per envelope, although the cause is the validator's |
| Give up after a number of dropped units | One short partition drops many units at once |
| **Give up once units have been dropped for 256 rounds without one being ordered** | At the default `gc_depth`, an envelope has had three attempts by then |

The outcome is `NOT_ORDERED`, which the gateway gets as `UNAVAILABLE`. A refusal never proved that an envelope cannot become final, so nothing else changes.

**Tests.** `OwnEnvelopesTest.refusesEnvelopesOnlyWhileNoOwnUnitIsOrdered`. With the fix applied to that commit, the seed passes with one such outcome.
