# A long outage of the object store stops a validator

**Found by.** A review of the known limits.

**Symptom.** Files stay local while the store fails, so the archive's volume and then the data disk fill, and the validator stops signing. More than f validators that share a store stop ordering.

**Why no fix exists.** Let the outage outlast the local space. To sign further rounds, the validator must store their units, so it must first delete a block that its archive lacks. Retention promises never to do that. Nor can it rely on
fetching the block later: in the case that stops ordering, more than f archives fail together, and they may be the only f + 1 that the members have agreed on. If all of them delete, confirmed payments are lost. So one of ordering and the
history must yield, and a pause can be undone. Compressing the waiting files would only move the moment, and not at all for sealed payments.

**What was done.** Three defects that turned a fault of one call or object into such an outage are fixed: [s3-stalled-upload](s3-stalled-upload.md), [one-unreadable-object-blocks-bucket](one-unreadable-object-blocks-bucket.md) and
[object-above-put-limit](object-above-put-limit.md). The manual now says that at most f members should share a store.

**Tests.** `ObjectStorageTest.releasesNothingToAFaultyStore` shows that the files wait and then leave, and `FullDiskClusterTest` that a validator resumes after a full disk.
