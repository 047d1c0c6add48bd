# A released file prevented the return to release 0.3.0

**Found by.** An independent test.

**Symptom.** After one release under protocol version 3, release 0.3.0 refused the whole archive.

**Cause.** A release raised the marker's version, whatever the protocol version.

**Fix.** Files are uploaded, but none is released before the archive's first block of protocol version 4 has raised the marker.

**Tests.** `ObjectFailureTest.releasesNothingWhileRelease030AcceptsTheArchive`.

**Cost.** Until the activation, the bucket is only a backup.
