# History in object storage

A validator writes 1.5 TB a day, which banks keep in object storage. No reply of the store may lose a block.

- Complete archive files are verified, compressed and uploaded. A local file is replaced by a durable release record only after its whole object has been read back, because SeaweedFS accepted a wrong SHA-256 checksum header.
- Every failure to read an object is a read error, so it never removes a block from the index.
- Frames hold 1 MiB, in place of the planned frame per block. Objects are read through a read-only view of the archive, in place of the planned fourth tier. Neither alternative was built or measured.
- Indexes stay local. A long outage of the store fills the archive's volume and then the data disk, and that validator then stops signing.

[A separate entry](component-measurements.md#reading-from-object-storage) has the read rates. Not tried: HTTPS, AWS, Object Lock, and uploads under load.

HTTPS was [tried later](library-assumptions-0.4.0.md). An outage raises the critical alert `NausetObjectStoreFailing` after five minutes, or 5 GB at 1.5 TB a day. That needs a problem that is
reported without a break, which `ObjectStorageTest` checks for each fault. A store that is only slow raises `NausetObjectStoreLagging`.
