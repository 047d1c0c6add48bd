# `close()` did not end a running end query

**Found by.** An independent tester (a model) of the client library, as a lead from reading.

**Symptom.** While ordering was paused, `findReceipt` of an unused number kept a connection to every validator for 30 s after `ClusterClient.close()`. A closed `HistoryClient` still ran `findEndPosition()`.

**Cause.** `EndPositionQuery` opens its own connections, and knew nothing of its client.

**Fix.** It runs the client's check before it connects, and before each poll of 125 ms.

**Test.** `CurrentAnswerTest.closeEndsARunningEndQuery` and `closedClientStartsNoEndQuery`.

**Cost.** None.
