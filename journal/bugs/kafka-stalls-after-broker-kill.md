# A Kafka task stalled after its broker was killed

**Open. Found by** an independent test, in 3 of 19 kills of a single broker with replication factor 1. A topic got no record for 80 to over 190 s, until each run ended, while its task's status stayed `RUNNING`. No entry was lost or repeated.

**What is known.** In the one run with logs, the new task waited in Kafka's `KafkaBasedLog.readToLogEnd` for its offsets topic, before `NausetSourceTask.start`. The old task's producer had been closed during a commit.
Its open transaction is the probable cause, but two stalls outlasted the transaction timeout of 60 s.

**Why nothing was changed.** None of the connector's code runs at that point. The manual now says what to alert on. No test shows it, because it occurs only now and then.
