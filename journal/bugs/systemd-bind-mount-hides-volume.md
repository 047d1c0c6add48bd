# Under systemd, init-archive refused a mounted volume

**Found by** an independent test, by reading.

**How it showed.** With `ReadWritePaths` on a subdirectory of the archive's volume, `init-archive --new-volume` said that a replaced, mounted volume was not mounted.

**Cause.** systemd mounts that directory onto itself in the service's namespace, so the validator recorded a mount point that the operator's shell never has.

**Fix.** The record ignores a mount whose device and root show that an outer mount has the same directory there. Comparing only the devices was rejected, because it would also ignore a btrfs subvolume and an operator's bind mount.

**Cost.** None.

**Test.** `ArchiveMountPointTest.ignoresOnlyAMountOfTheDirectoryOntoItself` failed without the fix.
