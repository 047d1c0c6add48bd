# Lost keys with an equal payload blocked the journal

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the clients' records, on real processes. It was never released.

**Symptom.** A journal on PostgreSQL lost 5,000 keys with one payload. Of 100 new keys with that payload, none was decided in 47 s, and other requests got 503.

**Cause.** Each unknown key looked for an equal orphan without a tag, with up to six queries for each equal orphan.

**Fix.** A session remembers, by payload, from which number every orphan has a tag. It adds no orphan while it is active, and the retention removes an instruction with its tag.

**Test.** `SqliteGatewayTest.taggedOrphansWithAnEqualPayloadAreReadOncePerSession`.

**Cost.** The first such key of each session still reads every equal orphan once, and other requests wait for it.
