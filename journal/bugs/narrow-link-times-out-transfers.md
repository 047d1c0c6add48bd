# On a narrow link, large files never left the archive's volume

**Found by** an independent test. The same mistake in uploads was found by reading.

**How it showed.** At 600 kB/s, a file of 10 MB was not released in 110 s, although one frame takes 1.7 s of its 5 s. The link stayed saturated, and `nauset_object_store_failing` was 1.

**Cause.** Five parallel reads shared the link, so all exceeded their timeout, and so did their parallel retries. Uploads had 60 s plus 1 s per MiB, which a link below 1 MiB/s misses for every large enough file.

**Fix.** n parallel reads are each charged 1 / n of the elapsed time, so the slowest usable link no longer depends on their number. After one upload has timed out, objects above 16 MiB are sent in parts, of which each has its own 76 s.
Both limits are now about 220 kB/s (calculated).

| Rejected without building | Reason |
|---|---|
| No read-ahead after a timeout | Each transfer has a new reader, and clients' readers share the link too |
| Only a timeout on silence | One object that trickles would hold the transfers for ever |
| Always upload in parts | It multiplies the requests, and each crash would leave an unfinished upload |

**Cost.** A frame's GET that gets no response at all now makes its second attempt, so it fails after 10 s instead of 5. A transfer of over 30 s is still reported as a stall while it lasts.

**Test.** `S3ObjectStoreTest.readsThatShareASlowLinkOutlastTheTimeoutOfOne` and `uploadsInPartsAfterATimeout` failed without the fix. `abandonsASingleResponseThatKeepsArrivingSlowly` guards the limit.
In the rerun of the independent test, 18 MB were uploaded and released in about 65 s, and each byte was read back once. The uploads in parts were not run against a real store.
