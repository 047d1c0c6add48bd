# A reader concludes PRUNED without reconnecting to the only archive (open)

**Replaced** by [one rule for all queries](../quorum-query.md), which also fixes what this entry leaves open.

**Found by** an independent tester (a model) of [the pause fix](client-pause-false-pruned.md), on real processes.

**How it showed.** A proxy dropped the packets of open connections to the only archive, and passed new ones. Five of six readers and `nauset tail` ended with `PRUNED`.

**Cause.** By reading, `SourceSelector.handleStatusFailure` keeps a connection that has a stream, so its 10 s of silence decide, as the documented rule allows. Gateways and lookups reconnect.

**Fix.** None was attempted. Closing the connection at the status timeout of 5 s would abandon a slow archive.

**Test.** None.
