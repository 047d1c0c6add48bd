# The Kafka connector

## Problem

Banks feed their settlement systems from Kafka. A copy that repeats or skips an entry pays twice or never.

## Exactly once

Kafka Connect commits a source's records and offset in one transaction, so the connector only has to resume at the offset. A prototype with one task around `EntryReader` was killed inside a
transaction: a `read_committed` consumer saw all 120,005 entries once, and none of the 7,155 aborted records. With `transaction.boundary=interval` and a `poll()` that returned null while idle, its
last 65,600 records stayed uncommitted, so the task returns an empty list.

A kill at a random time need not hit a transaction. The check therefore first configures an interval of 15 minutes, waits until a `read_uncommitted` consumer has the records, and then kills the worker.

Kafka's default `exactly.once.support=requested` silently runs without transactions on a worker that lacks them, so the connector requires that the property is set.

## Failures on a real worker

- **The source partition had three fields.** The task resumed correctly, but `GET /connectors/NAME/offsets` showed `null`: the worker finds an offset by the bytes of its partition's JSON, and the REST API
  had reordered the fields. The partition now has one field, and the check reads and changes an offset.
- **After a kill under load, the restarted worker wrote nothing for about 60 s**, which is the transaction timeout. The likely cause is that the worker reads its shared offset topic to the end before it starts
  the task that would abort the open transaction. With `offsets.storage.topic`, that whole step of the check took 21 s.

## Rate

600,000 sealed entries were replayed alternately, each time by a new worker, with the validators, the broker and the consumer on the same four vCPUs of a busy machine.

| `batch.size` | Entries per second | Worker CPU, s |
|---|---|---|
| 16 KiB, Kafka's default | 29,619; 28,591; 27,346 | 32.8; 38.8; 40.7 |
| 512 KiB | 46,838; 51,551; 48,853 | 30.5; 29.1; 32.6 |

For a million entries, the task's thread took 6.7 s, the producer's 3.7 s, the reader's event loop 3.6 s and the JIT compilers 13 s. In the worker's profile, 16% of the samples hash strings, presumably the
records' values, and 11% format and encode them. Byte arrays would avoid part of that, but were not tried: with `StringConverter` they would be written as `[B@1b6d3586`.

The first benchmark offered its steady load through one `nauset submit`, which reached only 10,000 to 17,000 per second on those vCPUs, and so measured the sender.

All runs of the benchmark shared four vCPUs with other programs, on a machine of 32 whose load average was between 25 and 190. Entries per second, for the order and an inbox:

| Entries | `reader serve` | Connector | Remark |
|---|---|---|---|
| 600,000 | 76,320; 90,473 | 32,667; 61,807 | Kafka's default `batch.size` |
| 1 to 2.8 million | 107,234; 66,218 | 32,114; 37,204 | A whole test suite started during the connector's part. At the senders' 10,000 to 17,000 per second, the lag's p99 was 0.4 to 0.5 s over HTTP, and 1.2 to 1.4 s through Kafka |
| 1 million | | 27,418 | A load average of 120 to 180 |
| 1 million | 59,713; 49,021 | 44,580; 50,808 | A load average of about 80 |
