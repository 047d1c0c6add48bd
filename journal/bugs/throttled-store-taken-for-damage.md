# A throttled store passed for damaged objects

**Found by.** Two independent tests of the fix for [one-unreadable-object-blocks-bucket](one-unreadable-object-blocks-bucket.md), which caused it. No release had it.

**Symptom.** With 503 for 30% of the reads, half of the released files were fetched from peers again. With 50%, two of seven intact objects of another history were overwritten.

**Cause.** One failed read, followed by one successful probe, counted as damage. A check needs every frame and a probe one byte, so random errors fail the first and pass the second. The simulator had such errors, but no invariant forbade needless repairs.

**Fix.** As for a bad sector, a range is unreadable only after it has failed 16 times, each time followed by a successful read of another object with the same length. Any other failure says nothing about the object, and its check is repeated.
The retries also let a release finish under throttling. Status codes were rejected as the rule, because a store may answer 503 for one lost object and 500 under load.

Separately, lost objects are requested from peers only while fewer than 32 files wait for their release, so the rebuilding of a whole bucket cannot fill the volume.

**Tests.** `ObjectFailureTest.throttledStoreCausesNeitherAFetchNorAnUpload`, `throttledStoreLosesNoObjectOfAnotherHistory` and `rebuildingWaitsWhileFilesCannotLeave`.

**Cost.** 33 requests for each unreadable object, or 85 s if each read of it hangs.
