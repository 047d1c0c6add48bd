# `submit` ignored a raised payload limit, and dropped the lines before a NUL byte

**Found by** an independent tester (a model) of the clients, and another of reconfiguration.

**Symptom.** A line of 40,000 bytes was refused for ever after `max_payload_bytes` was raised. A NUL in the first 4 KiB refused the whole
input.

**Cause.** The limit came from the genesis. Every early NUL was taken for UTF-16.

**Fix.** The limit is that of the epoch after the discovery. The whole input is refused only if it could be UTF-16: it has an aligned wide
line end, or is not UTF-8 before the NUL.

**Test.** `ReconfigureProcessTest.useChangedLimits` and `LineReaderTest.returnsTheLinesBeforeAnEarlyNulByte`. Both failed without the fixes,
and both reproductions pass.

**Cost.** A running `submit` keeps the limit of its start.

**Second attempt.** An independent tester (a model) of this fix made a fragment of a one-line UTF-16 file without a byte-order mark final,
which the old check had refused. The whole input is now also refused if it has more than one early NUL. `LineReaderTest` failed without
that.
