# A damaged index of PostgreSQL's header table stopped the gateway

**Found by:** an independent test.

**How it showed:** With a zeroed first page of `nauset_gateway_pkey`, every start exited, although the manual says that damaged indexes are repaired.

**Cause:** The search for the journal's schema reads that table before any repair can run.

**Fix:** If that read reports a corrupted index, the gateway reindexes the table, which has one row, and reads it again.

**Test:** `PostgresJournalTest.damagedIndexOfTheHeaderTableIsRebuilt`.

**Cost:** None.
