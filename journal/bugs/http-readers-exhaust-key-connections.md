# Idle streams of HTTP readers used up their key's connections

**Found by** an independent test.

**How it showed.** Three instances shared a key, and one consumer read single entries at descending cursors. After about 33 requests, the answer was 503 with `OVERLOADED`.

**Cause.** Each stream has its own connections, an instance kept up to 16 streams for a minute after their last request, and a validator allows 32 connections per key.

**Fix.** Of the idle streams of each kind, all but the last used one close after 3 s. A request that waits for a connection therefore gets it within its timeout of 10 s.

**Rejected.** Closing idle streams on `OVERLOADED`, because they may belong to another instance. Sharing connections among streams, because a reader replaces a bad source by closing its connection, and the limit
of 64 streams per key would remain. More than 32 streams in simultaneous use still need several keys.

**Test.** `FeedPoolTest.onlyTheLastUsedStreamStaysOpenForLong`.

**Cost.** One of several consumers at distant cursors gets a new stream if it pauses for over 3 s.
