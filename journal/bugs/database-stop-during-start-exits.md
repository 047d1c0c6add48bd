# A gateway exited if PostgreSQL stopped just after its first login

**Found by** the end-to-end check, in the first run of seed 49 after its driver had stopped [sparing starts](../review-checkers-0.5.0.md#checks-that-earlier-releases-weakened).

**How it showed.** The database was killed while an instance started. It exited with "cannot open the journal: An I/O error occurred while sending to the backend". The manual says that a start waits for its database.

**Cause.** A refused connection counted as transient, and so did a failed statement of the journal. The statements that configure a new session were classified by neither rule, so their failure passed for a wrong configuration.

**Fix.** They use the same rule. **Cost.** None.

**Test.** `PostgresGatewayTest.instanceWhoseDatabaseStopsAtItsFirstQueryWaitsForIt`.
