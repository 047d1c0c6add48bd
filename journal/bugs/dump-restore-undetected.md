# A dump that was restored into a new server paid a key twice

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** The restored journal logged no warning and sent no fence, and a withheld instruction became final after its retry.

**Cause.** Every new server has timeline 1 and assigns the same first OID. A base backup keeps both too.

**Fix.** The identifier is gone: [every session fences](k2-rollback-in-place.md).

**Test.** `StaleJournalContract.rollbackInPlaceFencesEveryWithheldInstruction` restores a `pg_dump`. The reproduction passes with a dump and
with a base backup.

**Cost.** See that entry.
