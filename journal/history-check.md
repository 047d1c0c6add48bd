# Independent check of the history

A model that wrote none of the archive, repair, backfill or maintenance code followed the operator's guide on real clusters, injected
faults, and then read every position. It also read the code that deletes or replaces data, and the tests that changed since 0.1.0. It
read that code before its first run, so it was a better informed operator than a new one. A second model then
[repeated the check](#repetition).

## Method

Each cluster had four validator processes on one busy machine, a round interval of 100 ms, and one `nauset submit` with about 48
payloads of 970 bytes per second, for two to four minutes. This checks correctness, not behaviour at the standard load. The segment
size is no setting, so these builds had that one constant changed to 512 KiB, with retention of 1 to 6 MiB and
`min_free_disk_bytes` of 16 MiB. The upgrade used unchanged builds, and restarts to end segments. Volumes were tmpfs and bind mounts;
a preloaded library failed or blocked reads and writes.

At the end, `nauset tail` read all positions from each validator. Each entry was compared with its receipt and its submitted payload.
`audit verify` checked each validator's two directories together and its archive alone, and the four archives' block files were compared.

| Cluster | Faults | Receipts before the fixes | After |
|---|---|---|---|
| Archive volumes | Mounted late at the first start and at a later one; unmounted while running; hung and full for about 60 s, each with a restart | 6,078 | 6,362 |
| Damage | 49 flipped bits in segments, block files, indexes, summaries, markers, a snapshot and a replay window; one block damaged in three archives; brief read errors in both directories | 7,487 | 8,034 |
| Full disks | One below the reserve, with a restart; all without a free byte; all below the reserve, then restarted with retention | 9,550 | 9,574 |
| Replacement | Four disks in turn on `/maintenancez`, two with their archives; a marked backup; old files moved back | 6,886 | 6,933 |
| Restore | 201 blocks destroyed at all four validators and one archive deleted; another member's backup restored at one; a payment proved | 7,046 | 8,642 |
| Files | 15 s of read errors and two starts during them; truncated, misnamed and missing files; another member's whole archive; old heights discarded; six SIGKILLs around a backfill | 5,480 | 7,323 |
| No archive | 16 flipped bits, then four disks in turn | 4,614 | 4,171 |
| Upgrade | From 0.1.0 with retention and archives, one damaged and one mounted late; after the fixes also 25 s of read errors in the conversion | 5,160 | 5,640 |
| Total | | 52,301 | 56,679 |

In both columns every validator returned every position, none differed from its receipt, all 60 audits passed, and equally named block
files were identical. The only processes that failed were the two starts during read errors, as documented. A further round ran the unfixed build by
mistake, with the read errors in the conversion. Its upgrade failed as described next; the other seven clusters passed.

## Faults found

| Fault | Evidence | Fix and its test, which failed before |
|---|---|---|
| The conversion of a 0.1.0 archive took a read error for damage | Found by reading. In the test, retention then deleted a segment with the only record of a block whose payloads were archived, which left a permanent gap. On a cluster, all four validators logged `Converted` without 255 blocks; only the guide's audit would have saved the old files. | Such a block is retried and requested from peers, and retention waits. `StoredArchiveTest.keepsAndConvertsEveryBlockDespiteAnOutageOfReads` |
| After `init-archive`, a first start before the mount created a second archive in the mount point | Retention ran, and the volume then hid 499 blocks. Both directories had a marker, so the archive never counted as failing. The blocks were later reported as damaged, and peers supplied them. | The command leaves a file in the data directory. `InitArchiveTest` |
| `audit receipt` on the subdirectory itself, as the guide offered, said that a stored payment does not exist | On a cluster | It reads that directory. `ArchiveTest.findsAnEntryOfflineWithAndWithoutIndexes` |

Never creating a marker automatically would be simpler than the file, but would stop retention for a configuration from the 0.1.0 guide.

The guide was corrected in six points. The restore waited for `nauset_missing_block_height`, which was 0 while 201 blocks were
unobtainable. An audit fails after old years are discarded, unless it has `--from-height`. The other four are from reading: a copy whose
last file ends in a recorded gap passes the audit and would replace a fuller file; `/maintenancez` says nothing about the archive; segments of 0.1.0
must be in the archive directory to be converted; a restart needs some free space.

## The fifteen faults of release 0.1.0

| Fault | Test |
|---|---|
| Archive mounted late | `ArchiveTest.keepsEveryBlockOfANewDiskUntilTheArchiveIsMounted` |
| Damage archived | `ArchiveTest.archivesAPeersCopyInPlaceOfADamagedBlock` |
| Audit after a restore | `ArchiveTest.auditsARestoredBackupTogetherWithTheNewerArchive` |
| Files moved back | `RetentionTest.deletesNoFileThatAnOperatorHasMovedBack` |
| Hung archive | `ArchiveTest.keepsWritingAndRemovesNothingWhileTheArchiveHangs` |
| Full archive | `ArchiveTest.keepsWritingAndRemovesNothingWhileTheArchiveIsFull` |
| Gap in the archive | `BackfillTest.archiveReceivesTheBlocksOfAnOutageOldestFirstAlthoughRetentionHasPassedThem` |
| Backfill displaces new blocks | `BackfillTest.newDiskReceivesOnlyTheNewestHistoryThatFitsItsLimit` |
| Backfill never ends | `BackfillTest.backfillEndsWithWhatThePeersRetain` |
| Disks replaced in turn | `MaintenanceTest.replacingEveryDiskWhenItIsSafeLosesNoBlock` |
| Different damage at each validator | Only single stores and random seeds covered it; `LatentDamageTest` is new |
| Transient read errors | `RepairTest.changesNoFileDuringAnOutageOfReads`, `startsIntactAfterStartsThatFailedOnReadErrors` |
| All disks full | `FullDiskClusterTest` |
| Retention on a full disk | `FullDiskTest.prunesAFullDiskOnceRetentionIsSetWithoutAnyNewBlock` |
| Large data directory | `LongHistoryTest`, which counts disk operations |

## Changed tests

| Test | Verdict |
|---|---|
| `StoreFuzzTest` | Weaker: an edited index or snapshot could cost blocks. Now only a segment may. Its three fuzzers then passed 78,624 executions, in 30 s each. |
| `SeededRunTest` | Weaker: without `stops_by_corruption`, nothing required a flip in recent data. It now requires `flipped_bytes`. None of its 150 seeds stops a running validator on a damaged unit; `StoreDamageTest` covers that for one store. |
| `StoreDamageTest`, `CrashFailureTest` | As strict. They expect the repair at the first start instead of an exit, and still require the signing record to be dropped. A flip may cost one block instead of 20. |
| `StoreCrashTest` | As strict: replay may skip only units below the floor |
| `RetentionTest` | The bound that fell from 180 to 160 permits keeping more, not less. The two deleted cases tested segment copies; `ArchiveTest` replaces them. |
| `RetentionRepairTest`, `StoredFormatTest`, `LogStoreTest`, `FailedSyncTest` | As strict or stricter |
| `BatchLimitTest`, `OrderingFailureTest`, `TimedRunTest` | The first two keep their outcomes with a changed setup. One case of the third, for the option `--avoid-late-parents`, gave way to two for relays. |

## Repetition

The archive's checks before retention were [rate-limited](archive-latency.md) afterwards. A model that wrote none of this code read that
change and the three fixes, and found no fault. It ran the eight clusters once on commit 3a9ae6f, with the same script and new random
offsets for the flipped bits. In the table's order they gave 6,079, 8,084, 9,671, 6,943, 7,794, 5,931, 4,300 and 4,918 receipts, 53,720 in
all. Every validator returned every position, none differed from its receipt, all 60 audits passed, and equally named block files were identical.

This load is far below the limit of 32 MiB/s, so it does not show that retention keeps up at the limit. `ArchiveCheckRateTest` covers the rate.

## Left open

- A first archive for which `init-archive` was never run, or a backup from before that command, can still start in an empty mount point.
- While an archive is hung or unmounted, a reader is told that the validator "has not stored position=0 yet".
- Two damaged copies of one block file cannot be merged offline; running validators merge them.
