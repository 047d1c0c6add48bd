# The first init-archive accepted an unmounted volume

**Found by.** A review of the known limits, after [k7-archive-in-mount-point](k7-archive-in-mount-point.md).

**Symptom.** The archive filled the mount point, and retention deleted the originals. A later mount hid that copy, and `init-archive --new-volume` then gave it up.

**Cause.** The command had no evidence of which volume the directory should be on.

**Fix.** It now has two sources, and `--new-volume` overrides neither. It refuses a directory below an entry of `/etc/fstab` that is not mounted. And the data directory records the mount point on which the archive was last used,
so the command refuses a new archive on a volume that hides the old one, or in the mount point of a missing one. The record matters only where the marker is missing, so an archive can still move.

| Rejected | Reason |
|---|---|
| Refuse the root or the data directory's file system | Test clusters, and a small archive in front of a bucket, use it on purpose |
| Refuse an existing empty directory | An operator creates one in order to set its owner |

A volume that is neither mounted nor in `/etc/fstab` at the first command leaves no trace, so that archive still starts in the mount point. Nothing is then lost or `PRUNED`, but the operator has to move the files after the mount.

**Tests.** `ArchiveMountPointTest` and `InitArchiveTest.refusesANewArchiveOnAnotherVolumeThanTheRecordedOne`.

**Cost.** To replace a lost archive by one at the same path on another mount point, the operator deletes the record.

## An attempt, not kept

Refusing a new archive on the root file system made the expected failure pass, and three other cases of `ArchiveMountPointTest` fail. One of them has the same mount table and no entry for the archive either, and must be accepted, because an archive on that file system is a documented use.
So no rule on these inputs can tell the two apart. Only a new confirmation by the operator could, which would break scripts that follow the manual of 0.4.0.
