# The archive's cost in latency

Archiving and scrubbing should add at most 5% to p99. Every run below is `scenarios/one-machine/archive.json`: four validators at
40,000/s on 32 vCPUs, with all directories on one virtual disk that reads ahead by 8 MiB. "Off" has no archive and
`scrub_bytes_per_second = 1024`. The wait is how long the vCPUs waited for the host's, in total over a run.

## The problem

| Archive and scrub, alternately | p50, ms | p99, ms | Cores per validator | Wait, s |
|---|---|---|---|---|
| Off | 243, 251, 282 | 293, 321, 360 | 1.41, 1.59, 1.63 | 107, 308, 710 |
| On | 255, 255, 266 | 344, 384, 418 | 1.77, 1.73, 1.79 | 267, 365, 616 |

The guess that separate threads and an fsync per 2 MiB would keep the work out of the tail was wrong. The suspects were the scrub's
reads, the archive's writes and fsyncs, and collector pauses. None of them was the cause.

## The cause

One run each of `d3ce5d2` on a quiet host (waits of 2 to 15 s), with the disk's counters, the fsync time of the four data directories
and the collector's pauses recorded by second. The last three columns are the worst of the last 47 seconds.

| Variant | p99, ms | Cores per validator | p99 of a second, ms | Reads, MiB/s | fsync, ms/s |
|---|---|---|---|---|---|
| Off | 325 | 1.41 | 339 | 0 | 208 |
| Scrub alone | 322 | 1.41 | 331 | 0 | 274 |
| Archive alone | 316 | 1.53 | **412** | 967 | 638 |
| On | 328 | 1.61 | **419** | 1,258 | 946 |
| On, in tmpfs | 323 | 1.50 | 329 | 0 | 1 |
| On, with a read-ahead of 128 KiB | 306 | 1.56 | 323 | 1,172 | 377 |

Before retention removed a segment, the archive read its copies of those blocks again, from the disk and at full speed. All validators
fill a segment at the same moment, so every 9.5 s they read 515 MiB at once, and the logs' fsyncs waited behind the read-ahead. That
second's p99 usually rose by 45 to 110 ms. The archives' scrub read a steady 128 MiB/s with no visible effect, and pauses were mostly 4
to 10 ms in every variant. The data directories' scrub reads only the page cache here, since they hold fewer than six segments.

On the quiet host the bursts hardly moved the p99 of a whole run. How much of the first 20% they caused, and how much the host did, is
unknown.

## The change

Rejected options were judged by reasoning and not built.

| Option | Verdict |
|---|---|
| No check before retention | It is the last moment when a repair is local. |
| A smaller read-ahead | It works, as the last row shows, but is a setting of the operator's device. |
| `O_DIRECT` | Some file systems refuse it, and the burst remains. |
| A fixed rate, or `scrub_bytes_per_second` | A log that grows faster would fill the disk. |
| A rate in blocks | Small old blocks free less than large new ones add. |
| **32 MiB/s, or half of the excess over `retention_bytes` per second** | The rate follows the load and any backlog. The price is an excess of about 2 s of growth, or of 4 s at the first removal under the standard load. |

## The result

| Commit | Archive and scrub, alternately | p50, ms | p99, ms | Cores per validator | Wait, s |
|---|---|---|---|---|---|
| `fa4da8b` | Off | 431, 240, 240 | 951, 316, 314 | 1.48, 1.43, 1.49 | 603, 83, 98 |
| | On | 292, 256, 237 | 479, 486, 311 | 1.72, 1.64, 1.51 | 517, 141, 134 |
| `992e56f` | Off | 241, 242, 242 | 317, 329, 316 | 1.58, 1.47, 1.34 | 81, 3, 23 |
| | On | 244, 242, 233 | 302, 327, 310 | 1.57, 1.67, 1.55 | 3, 121, 6 |

In the three runs above 400 ms, steal time was 33 to 60% of the vCPUs' time for 8 or more of the 25 measured seconds, and the slow
seconds were those. The whole series was therefore repeated once. Reads now peak below 300 MiB/s. In the two runs with the archive
and almost no steal time, the worst second had a p99 of 339 and 320 ms and 217 and 198 ms of fsync, as without it.

The p99 of a second drifts between 265 and 345 ms even without an archive, for a reason that was not examined. Three runs of 25 s
therefore barely resolve 5%, and the figures by second are the stronger evidence. Higher loads and slower disks were not measured.
