# The replay of an empty journal read the gateway's whole history

**Found by** the end-to-end check, at seed 26.

**How it showed.** New keys waited while the replay ran from ordinal 0, at about 1 ms per block with a receipt. One damaged outcome had the same effect. With archives, that time grew without a bound.

**Fix.** If the replay meets a receipt that is beyond the key retention and the longest outage, `ExpiredEntrySearch` finds the last such receipt with a logarithmic number of probes. The replay continues there,
and the skipped entries count as pruned. It never skips beyond the acceptance of a pending row.

**What remains.** The receipts of the retention and 7 further days are still read. Any receipt of the retention may be the outcome of the next new key, and nothing in the order indexes key digests, so no gateway can accept a key sooner than
it has seen them all. Verifying them on several channels would divide that time by the number of cores, and was not built.

**Test.** `KeyReuseTest.replaySkipsTheExpiredEntriesThatPrecedeEveryPendingRow`.
