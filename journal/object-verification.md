# What a validator knows about its objects

Independent tests found eight defects with one cause. A validator assumed that an uploaded object stayed readable, and took every failed read for an outage of the whole store.
`ObjectInventory` now holds what this process has seen of each object. `BucketProbe` and `ObjectScrubber` are its only sources of bad news. The request counts below are calculated, not measured.

## When a released block counts as stored

| Option | Judgement |
|---|---|
| Until a read of that height fails (release 0.4.0) | A lost bucket that nobody reads stays claimed for ever |
| Unless the breaker is open | Misses an empty bucket, a removed `archive_url`, and a store that lists objects whose content it has lost |
| List the whole bucket every 10 minutes | A year of the standard load is 6.3 million files, or 12,600 pages, on the thread that uploads |
| **Only while a probe succeeds, a listing of this process has the object, and no check of it has failed** | The root shows a lost bucket within 10 s. One subdirectory per probe costs at most 20 pages |

A probe lists the root, and reads one byte of the oldest object. Reads do not wait for the listing; only the claim does. A single deleted object stays claimed until its subdirectory's turn, which is
10 s per million blocks, and a single damaged one until the scrub or a reader reaches it. A directory archive has the same delay.

## A failed object or a failed store

| Option | Judgement |
|---|---|
| Any failed read opens the breaker (release 0.4.0) | One bad object made all others unavailable, and was never rebuilt |
| By status code | SeaweedFS reports a bad checksum by closing the connection, as an outage does |
| Open it, and let the next listing close it | Intact reads in between fail, and then wait behind the bad heights for their retry |
| **Ask the store for something else** | A reader lists the root. The archiver also tries the oldest object, the newest, and the newest index |

**The next sentence is replaced by [throttled-store-taken-for-damage](bugs/throttled-store-taken-for-damage.md).** If any of them answers, the object counts as damaged, and its neighbours are checked next, so a lost volume is found at the speed of requests. Uploads continue while only reads fail, because a bucket
whose objects have all moved to a cold class would otherwise never get a readable one.

The first design marked a damaged object's heights as read errors, as release 0.4.0 did. But the reader's cache can satisfy the retry of a deleted object, which would end its repair. So lost heights are a set of
their own, and only a check with an empty cache clears it. If peers have only a part of a lost file, that part is published, because the object stays untouched.

## Files that lack heights

| Option | Judgement |
|---|---|
| Keep them local (release 0.4.0) | They are lost with the directory |
| Upload to the usual key, and let a superset replace it | A write-once bucket refuses that. Worse, it overwrites a complete object that the store hides at that moment |
| **Put the heights in the key** | A name determines its content, a listing shows what the bucket holds, and release 0.4.0 ignores such names |

Such a file also stays local: there are only two per gap. A rebuild merges all partial objects of a file, and an offline reader takes the largest.

## The scrub

One random object per minute fell behind the twelve that the standard load adds. Objects are now read in order at `scrub_bytes_per_second`, whenever no transfer is waiting, and a restart continues the pass.
A separate rate was rejected as one more setting. The cost is up to 32 MiB/s of downloads by default.

## In the simulator

Every eighth seed gives validators a bucket, with lost, flipped and unreadable objects and four kinds of outage. The other seeds draw the same numbers as before. The faults of a seed rarely last as long as a
probe's interval, so such a run ends with an outage of 15 s, after which no validator may claim a block that it cannot read.

The first 250 such seeds had three failures. One was the checker's: it took an intact object for the repair of a damaged local file. In two, the breaker remembered a failed range after its object had been replaced.
Writing the checker also showed that an earlier partial object was not used when the complete one was damaged.

## Wrong guesses

- A subdirectory that the first upload creates was listed only at the next probe, which stalled uploads for 10 s and hid their failure. It is now listed at once.
- `RecordFile` wraps a remote failure, so catching its type around the rebuild of an index caught nothing.
