# The gateway ignored a switch to synchronous commits

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** It committed locally after the server was reloaded with `on`, so a promotion lost a cancelled key.

**Cause.** It set `synchronous_commit` for its session, which overrides every later reload.

**Fix.** The statement that ends each writing transaction raises `off` to `on`, for that transaction only.

**Test.** `PostgresGatewayTest.commitFollowsTheServersSynchronousCommitUnlessItIsOff` failed with a session's value. The reproduction
passes.

**Cost.** None.
