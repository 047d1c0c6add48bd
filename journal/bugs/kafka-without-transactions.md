# The Kafka connector relied on settings that nobody checked

**Found by** independent tests.

| How it showed | Cause | Fix |
|---|---|---|
| After a worker restarted without exactly-once support and was killed, a `read_committed` consumer got 301 records for 201 entries | Kafka checks `exactly.once.support=required` only when a configuration is submitted | That value needs `transaction.boundary=connector`. The task commits each batch itself, and fails if the worker gives it no transaction context |
| An offset change with a guessed partition succeeded, without effect | Only the offset's cursor was validated | The partition must be the task's, and the offset has no other fields |
| One payment of 800,000 bytes stopped the task for good | Its Base64 form exceeds Kafka's default limits | The documented configuration gives the producer and the topic a limit of 2 MiB, and the connector refuses a lower override |

The transaction context is the only sign of transactions in Kafka's task API, and the worker reads the boundary from the connector's own configuration, so the connector cannot set it by itself.
The first fix required the producer override, which an independent test found to exclude workers that permit none. The connector cannot read such a worker's limit, or that of a topic which someone else has created; the task then fails with Kafka's error, and skips nothing.

**Tests.** `NausetSourceConnectorTest`, and on real processes `run_worker_without_transactions` in `checks/reader/kafka_exactly_once.py`.

**Cost.** Existing connectors fail after the plugin's upgrade, with a message that names the missing `transaction.boundary`, until they have it. They then resume at their offsets.
