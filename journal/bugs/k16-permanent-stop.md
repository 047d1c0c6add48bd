# K16: invalid bytes at f + 1 validators ended the cluster

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** After a crash of all, two of four validators found stale bytes behind their log, or a flipped bit in an old
record. Both dropped their signing record, neither could recover, and `unmark-recovering` refused.

**Cause:** Non-zero bytes above the sync point counted as damage, and any damage in the replay window deleted the record.

**Fix:** With the durable sync point of [K9](k9-damage-passes-for-torn-tail.md), a stale tail is provably unacknowledged, and
is removed without a recovery. After real damage the validator still recovers from its peers, but a signing record that follows
all damage is provably the newest. It stays, marked, so that `unmark-recovering` can restart ordering. A first attempt kept only
the record, and the reproduction still stopped: a unit signed just before the crash is in no log but its creator's. So the intact
units are replayed too, and those behind the damaged one wait until peers have supplied it. The state records which damage has
been handled, and keeps the intact safety records that follow it. Signing at once was rejected: the damage may have destroyed
other safety records, so it is right only when peers cannot help.

**Test:** `SyncPointTest.keepsTheSigningRecordBeforeAStaleTail` and `marksTheSigningRecordOnlyIfItFollowsAllDamage`, which failed
without the fix. `DamagedLogsTest`, which failed with the first attempt. The reproduction passes with a stale tail, and after the
command with a flipped bit or a mistaken mark.

**Cost:** That of K9. More than f damaged disks exceed the fault bound and still need the command. It cannot help if damage
follows the newest signing record, because nothing then proves what was signed, or if it destroys the only copy of a unit that the
quorum needs.
