# Ctrl-C on a pipeline made half a line a final payment

**Found by** an independent tester (a model) of the clients.

**Symptom.** `1000000 EUR` became `100`.

**Cause.** The signal ended the producer, and `submit` took the end of the input for the end of a line. A producer that crashes does the
same.

**Fix.** A last line without a line end is refused unless standard input is a regular file.

**Rejected.** Waiting briefly for a signal: it is a race, and a crashed producer sends none.

**Test.** `ClusterProcessTest.checkTruncatedLineFromAPipe`. It failed without the fix, and the reproduction passes.

**Cost.** A pipeline such as `base64 -w0 file | nauset submit` must add a line end.
