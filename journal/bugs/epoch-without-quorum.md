# `fetchEpochs` returned without a quorum

**Found by.** A model that read the code. It follows [an earlier fix](first-reply-decides-epoch.md).

**Symptom.** An observer, or fewer validators than a quorum, could conceal later epochs. `fetchEpochs` returned the old chain as the newest, and
`--validator N` then called a later member's index invalid. A validator that reported a later epoch, and whose proof could not be fetched, confirmed the old one.

**Fix.** Without a quorum of validators whose epoch is verified, `fetchEpochs` fails with `UNAVAILABLE`. `ClusterWatcher`, which had its own count, uses the same query.

| Caller | Without a quorum |
|---|---|
| A call, reader or command for an unknown validator index | That error, unless the validators that did answer have proved the index |
| `status` and `audit` for all validators | Unchanged: they are needed in an outage, so they ask the known committee, and fail for the members that do not answer |
| `export --member`, recipient names | Unchanged: they already required a quorum |

**Tests.** `EpochFollowingTest.newestEpochIsUnknownWithoutAQuorum` and `validatorThatCannotProveItsEpochDoesNotConfirmAnEarlierOne` failed without the fix.
`ObserverTest.readerGetsProofsFromTheObserverButNoClaimOfAbsence` covers a real observer.
