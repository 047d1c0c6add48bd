# A revoked reader got later blocks from a restored validator

**Found by** an independent test.

**How it showed.** A validator's data directory was restored, and its archive stayed. At certified height 40, it sent block 65 over `Synchronize` to a reader that an intervening block had revoked.

**Cause.** The check of the revocation covers the blocks up to the certified height, and the archive had more.

**Fix.** `SyncCall` and `FindTime` read no block above the certified height. The history queries and `GetGateway` also check a reader's revocation again after their read, because they wait in a queue.

**Examined by reading, and unchanged.** The other client calls are bounded by the feed or the registry. Peers are limited by the epoch proofs, which a restore of the data directory keeps. A validator that has
lost those too, but not its archive, takes a removed member for a current one until a peer supplies the proofs.

**Tests.** `SyncCallTest.servesNoArchivedBlockAboveTheCertifiedHeight`, `HistoryServiceTest.findsNoTimeInArchivedBlocksAboveTheCertifiedHeight` and `refusesAReaderThatIsRevokedDuringItsQuery`.

**Cost.** Observers get those blocks only once that validator has caught up.

## Later: peers too

A validator now serves no peer a block above its own certified height. It has crossed every boundary below that height, so it knows who may read those blocks. `BackfillTest.servesNoArchivedBlockAboveItsCertifiedHeight`
failed without the fix. **Cost:** a restored validator's archive helps its peers only once that validator has caught up.
