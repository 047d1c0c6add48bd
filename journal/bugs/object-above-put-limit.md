# An object of over 5 GiB could not be uploaded

**Found by.** A review of the limits of AWS.

**Symptom.** By reading: the single PUT is refused, so the file stays local for ever.

**Cause.** There was no multipart upload.

**Fix.** An object of over 1 GiB is uploaded in parts of 16 MiB, each with its MD5 digest and timeout. A failed upload is aborted.

**Tests.** `S3ObjectStoreTest.uploadsALargeObjectInParts`, against a mock. AWS remains untested.

**Cost.** The key should be permitted to abort uploads.
