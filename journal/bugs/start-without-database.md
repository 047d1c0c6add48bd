# A gateway that started without its database exited

**Found by** the end-to-end check, at seed 49.

**Cause.** Every failure of the journal before the first phase counted as an error of the configuration, whereas a running instance waited.

**Fix.** A `JournalException` says whether it is transient: no connection, a server that starts, stops or lacks resources, a lost race, or damage. Only other failures end a start.

**Test.** Two cases in `PostgresGatewayTest`. The simulator and `exactly_once.py` no longer permit that exit. **Cost.** A wrong host, port or certificate shows in the log and in `/readyz`, and not in an exit.
