# A cancelled wait for the synchronous replica counted as durable

**Found by** an independent test, on real processes.

**How it showed.** With the replica down and `pg_cancel_backend` on the waiting commits, requests got 202. After the replica's promotion, a saved payment was unknown, and a cancelled one was paid.

**Cause.** PostgreSQL completes such a `COMMIT` with only a warning.

**Fix.** Any warning of a commit makes its result unknown, so the instance answers 503 and takes the journal again. That commit waits for the replica too, and covers the earlier one.
The session sets `client_min_messages`, so that the warning arrives.

**Test.** `PostgresJournalTest.commitWhoseWaitForTheSynchronousReplicaIsCancelledFails`, and `checks/gateway/synchronous_replica.py` with a promotion. **Cost.** None.
